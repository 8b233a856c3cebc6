# S251: a restart after a base without a checkpoint admitted a revoked token

A model tester found this by reading the second fix of [S240](bug-s240-reset-precedes-the-intact-voter.md), and showed it in the simulator.

**Trigger.** That of S240, with a base that names no checkpoint, as when no node supplies any proof. A publisher that restarted during the wait for the intact voter waited no longer.

**Cause.** The voters and the publisher recognized a base by its checkpoint.

**Fix.** They use the base's version and header.

**Test.** `TestPublisherThatRestartsAfterABaseWithoutACheckpointStillWaits` failed before the fix.
