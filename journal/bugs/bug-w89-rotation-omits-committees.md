# W89: a rotation omitted the committees before a missing header

**Found by** a model tester on real processes (`rotation_after_full_disks.py`). After full disks and a rotation of both keys, the certificates of retained rounds were invalid for good. The ancestry of [S17](bug-s17-rotated-keys-forge-old-rounds.md) introduced this, and no release has it.

**Cause.** The bisection stopped where both ends had the same term, and a missing header counted as the zero term. One end was the round at which the ancestry had ended, and the member had just pruned the other.

**Fix.** A missing header equals no other. The bisection ends at the last readable ancestor, and starts at the first header that the member still has. A range with two missing ends is split, and read in pages, shortest first.

**Limit.** A publisher can skip any count of numbers, so each member gets 1,024 requests for such ranges. A committee can still be omitted if all its rounds lie between runs of over 16,000 missing headers in total.

**Test.** `TestMissingHeadersHideNoGenuineCommittee` failed before the fix, and the reproducer now passes.
