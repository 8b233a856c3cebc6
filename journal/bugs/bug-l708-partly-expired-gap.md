# L708: a partly expired gap was neither repaired nor reported

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** Segments in the middle are missing, and the archiver restarts after the first of their rounds has expired. It exited with status 0.

**Cause.** It listed from the floor on, and took the first name for the start of the archive.

**Fix.** The first survey lists everything. The archiver stores the retained part of each hole, and then reports the rest until a record accepts it; see [the inventory](../decisions/archive-inventory.md).

**Cost.** Each start lists all segments, which is 105 requests for each year. Deleting expired segments needs a `--from-round`.

**Test.** `TestExpiredGapIsReportedUntilItIsAccepted` and `TestArchiveOfRelease060IsReadAndContinued`.
