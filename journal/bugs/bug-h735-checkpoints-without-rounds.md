# H735: checkpoints without a round restarted a submitter's timeout

**Found by** a model tester, on real processes.

**Trigger.** Most custodians are down while a quorum of the voters is up, so no round is sealed. With a short retention window, the marks are committed more often than a submitter's timeout. `POST /v1/data` got no reply within 150 s, instead of `not_certified` after 15 s, and no standby took over. Frequent changes of tokens have the same effect.

**Cause.** The queue took every checkpoint for progress, also a revision that decides no round.

**Fix.** Only a checkpoint with a new round restarts the timeout.

**Test.** `TestCheckpointsWithoutARoundDoNotHideAStall` failed without the fix.
