# W60: one stale voter replaced the launch confirmation

**Found by** a model tester (`tester4/one_stale_voter_skips_launch.py`), in the first fix of L4.

**How it showed.** Five of six founding voters were restored, and the sixth had been down since the backup. They elected the restored publisher at once, and its acknowledged entry left `list` when the later committee returned.

**Cause.** One intact voter sufficed. Only half of a committee intersects the voters that consented to its successor.

**Fix.** An election by a committee that has signed rounds needs half of it intact, or `network launch`. The lab confirms once every voter has answered.

**Cost in availability.** If most voters lose their disks and no publisher holds a term, the operator must now act, even with everyone up.

**What remains.** A publisher that still holds its term readmits voters once all answer, without a confirmation. By reasoning, that is unsafe only if it was cut off throughout a failover, a change of committee and the restore.

**Test.** `TestIntactMinorityDoesNotReplaceTheConfirmation`.
