# W248: a damaged segment made an entry expired

A model tester found this by reading, and showed it in a unit test. No release had it.

**Trigger.** A bit of a segment's header, or of its bitmap of stored entries, is damaged. A read of an expired entry then failed with `expired`, which a rollup takes as final, although the manual promises `unavailable` for damage.

**Cause.** A read took an unverified header that did not match, or a cleared bit, for the archive's statement that it lacks the entry.

**Fix.** Before it says so, a read verifies the segment's headers, and that the marked entries fill the round's data exactly. A host can still refuse on purpose.

**Test.** `TestAlteredOrTruncatedSegmentsGiveNoWrongAnswer` now refuses that error, and failed before the fix.
