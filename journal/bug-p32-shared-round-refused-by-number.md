# P32: a stored column is `backfilling` by number after a failover (open)

**Found by** a model's sweep at d6ef96c, in the ordinary seeds 910644 and 911510. The slow-link seeds 1910546 and 1910978 have the same violation.

**How it showed.** A partition with a deposed publisher ended. For a few seconds, a node answered `backfilling` to reads by number of a round that it stored, and that was part of the chain. Promise 3 allows that answer only for a missing copy.

**Cause.** This is the cost of the fix of [W11](bug-w11-superseded-by-number.md). The node had a header of the new term, but not its parent, and no seal for the round. It could not yet know that both branches share that round. A build that logged `View.UnprovenRounds` confirmed this for both ordinary seeds.

**Why it is open.** The node has the same stored headers in W11, where serving is a wrong answer. Holding the request until the parent arrives would turn the refusal into a timeout when it does not arrive; that was not built. The checker was left strict.

**What limits it.** Reads by header hash are served. The refusals end when the parent arrives.

**Test.** `TestSharedRoundBelowAMissingParentIsServedByNumber` is expected to fail, and requires both limits.
