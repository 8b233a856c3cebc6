# H13: an interrupted rotation could not be repeated

**Found by** a model tester, who killed `--rotate-publisher-key` between storing and sending its last update. Each repetition failed with "no member reported its newest round", and publishing stayed suspended.

**Cause.** The repetition verified the members' checkpoints against the unsent update, whose base replaces them. It took that error for a member's failure.

**Fix.** The command asks the bootstrap nodes for their version, and sends stored updates before it polls. A replaced checkpoint counts as none, because an update takes a moment to reach every member. The repetition then rotates once more, which is simpler than recognizing the earlier command, and costs two more updates.

**Test.** `TestRotationWhoseLastUpdateWasNotSentCanBeRepeated` fails without the fix.
