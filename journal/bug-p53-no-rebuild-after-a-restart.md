# P53: no rebuild after a restarted publisher is cut off

**Found by** the sweep, in the ordinary seed 961261. It is open, and was not tried on real processes.

**How it showed.** The publisher started with an old disk 1.2 s before a release, and was cut off 0.1 s after it. One full-custody node had received enough chunks to decode the round, but no node stored a column until the publisher returned 40 s later. That breaks promise 4. Nobody accepted the round meanwhile, and it was accepted afterwards.

**Cause.** It is not known. The symptom is that of the remainder of [P6](bug-p6-dropped-early-chunks.md), but it also shows with the default dissemination.
With the cut at 20, 50, 80, 100, 150, 250 or 500 ms, the schedule fails at 80 to 150 ms. 81e0f60 passes all seven, so a later fix probably caused it. 2a4cf5b already has it. No fix was tried.

**Test.** `TestPartitionOfARestartedPublisherDuringAReleaseMissesNoDeadline` may fail.
