# W69: a disk from the middle of a custody rise showed a smaller set as confirmed

**Found by** a model's sweep, in seeds 1910042 and 1910166 at d6ef96c. It needs no slow link.

**How it showed.** A rise to 24 columns succeeded. The member was then restored from a disk that had been copied while the rise was pending. After its record check it showed 8 columns without `is_custody_provisional`, until the rise had finished again.

**Cause.** The fix of [W25](bug-w25-custody-rise-lost.md) shows the previous set during a rise. The record check found no newer record, so nothing told the node that it had already promised the higher set.

**Fix.** The status stays provisional until a rise from before the start has finished. Showing the higher set at once was rejected, because a later wipe could lose it. The simulator now reads this flag from the status, as the API does.

**Cost.** An intact node that restarts during a rise is also provisional until the rise ends. Its verdicts and answers do not wait for that.

**Test.** `TestDiskFromTheMiddleOfARiseShowsNoSmallerSetAsConfirmed` failed before the fix.
