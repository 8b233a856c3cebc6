# H718: one lost round blocks all submissions for an hour

**Found by** a model that read the journal; a model tester showed it on real processes.

**Trigger.** A round of the last hour is lost, as one of reduced durability can be with the full-custody nodes, and the publisher has no record of it. New data gets `not_ready` for up to an hour.

**Cause.** The round's idempotency keys are lost with it. Any submission may repeat one of them, and would be listed twice if the round returns.

**Open.** No fix was tried. Publishing at once would trade the wait for a wrong answer. The namespace index could exempt the namespaces without entries in that round, but only once a later summary covers it. Since [L721](bug-l721-timeout-reduces-durability.md), no such round is acknowledged where ordinary members cover the columns, but it can still be committed.

**Test.** `TestLostRoundHoldsBackNoNewDataOfAnotherNamespace` is an expected failure.
