# H713: a failed rotation left publishing suspended

**Found by** a model that followed the leads of earlier reports. Three of five voters were down from the suspension until the command had failed. Nothing was acknowledged after their return.

**Cause.** Only another command ended a suspension.

**Fix.** A command that fails before it has signed its base ends its own suspension. The voters may be down, so that update has no reservation. It takes the version after the suspension's, and so supersedes no other successor. A stored base of another directory is then checked like [a forgotten one](bug-l704-resent-rotation.md).

**Rejected.** A suspension that expires would let a stored base revoke the rounds acknowledged since.

**Limit.** Publishing stays suspended after a killed command, and after one with `--base-round`, which indicates misuse of the key.

**Cost.** A failed rotation signs one more update.

**Test.** `TestRotationThatFailsDuringItsSuspensionResumesPublishing`.
