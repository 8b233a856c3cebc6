# W706: a running reader omitted the last entry after a key rotation

Two model testers found this, at a gateway and in the Go client. For up to a minute after `--rotate-publisher-key`, lists succeeded without the last acknowledged entry.

**Cause.** The base of the rotation replaces the newest proof, so its holders drop it. The reader kept its configuration for a minute, and no reply told it of the update, so it took its older checkpoint for the newest.

**Fix.** `CheckpointReply` names the sender's configuration version, and a client downloads a newer one before it uses the reply. The end of a list now always asks for such replies: see [W707](bug-w707-stale-nodes-end-a-list.md).

**Cost.** Up to 10 bytes for each reply, and a new peer protocol.

**Test.** `TestRunningReaderAdoptsTheBaseOfARotationAtOnce`.
