# W90: `audit` passed after every header was lost

**Found by** a model tester on real processes (`audit_without_headers.py`). Every node had lost its logs and kept its checkpoint, and `audit --all-rounds` exited 0.

**Cause.** Without a header, the audit took the network for one that had not started, and read no checkpoint.

**Fix.** It then asks up to 32 nodes for a proof. If a checkpoint counts a round, it starts again, and the third attempt fails with that round's number. The base of a configuration update counts too, which another model tester found missing after a key rotation (`audit_after_rotation_without_headers.py`).

**Test.** `TestAuditFailsIfACheckpointOutlivesEveryHeader` and `TestAuditFailsIfABaseOutlivesEveryHeader` failed before the fix.
