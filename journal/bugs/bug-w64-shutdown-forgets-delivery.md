# W64: a new submission got an old reference after a clean restart

**Found by** a model tester on real processes, also at 81e0f60 (`restart_repeats_old_reference.py`).

**How it showed.** The publisher got SIGTERM within a second of a reply. After the restart, the same bytes were acknowledged with the first reference, and listed once.

**Cause.** A delivery is recorded a second after its reply, and a shutdown dropped the pending record.

**Fix.** Once the API has finished its replies, a stopping node writes the last minute's deliveries to the ledger. A crash in that second still leaves a retry, which is part of [W16](bug-w16-equal-submissions-merged.md).

**Cost.** One synced write at a shutdown.

**Test.** `TestEqualBytesAreANewSubmissionAfterAShutdownThatFollowsTheReply` failed before the fix.
