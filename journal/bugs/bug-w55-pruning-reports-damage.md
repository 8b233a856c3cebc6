# W55: pruning raised disk_damage on an intact disk

A model tester found this bug.

**How it showed.** A client read the oldest header while it was pruned. The node was `degraded` for a day.

**Cause.** Every error that a reader passed on counted as damage, including "not stored".

**Fix.** Only the store counts damage, and it counts none in a segment that it is deleting. A header or verdict that is pruned during the read gives `expired`.

**Cost.** None is known.

**Test.** `TestRoundThatIsPrunedDuringAReadIsExpiredAndNoDamage` failed before the fix.
