# L715: an empty archive whose writes failed skipped retained rounds

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** The archiver starts on a full volume, in a network that is older than its window.

**Cause.** Each expiry of its first round doubled a margin, also when the store had caused the delay.

**Fix.** A failure of the store resets the margin. The rounds of the margin are deferred and not given up.

**Cost.** After a failure of the store, the archiver starts at the floor again, and can repeat attempts at rounds that expire while it reads them.

**Test.** `TestEmptyArchiveStartsAtTheFloorAfterItsWritesHaveFailed`.
