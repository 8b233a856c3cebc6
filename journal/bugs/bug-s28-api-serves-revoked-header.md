# S28: the HTTP API served a header that a rotation had revoked

**Found by** a model that ran `TestRecoveryFromAMisusedPublisherKey` under CPU load. A member served a forged header that was sent after the rotation.

**Cause.** That member got the update late, because of [H56](bug-h56-scan-starves-the-network.md), and stored the header while its key still seemed valid. A read by hash did not check a stored header against later rotations.

**Fix.** `Node.ReadHeader` refuses a revoked header like a missing one, also for a certificate. Nodes still send such headers to peers and to the Go client, which verify each one and skip these.

**Test.** `TestStoredHeaderIsRefusedOnceARotationRevokesIt` failed without the fix. The end-to-end test is unchanged.
