# H718: one lost round blocks all submissions for an hour

**Found by** a model that read the journal; a model tester showed it on real processes.

**Trigger.** A round of the last hour is lost, as one of reduced durability can be with the full-custody nodes, and the publisher has no record of it. New data gets `not_ready` for up to an hour.

**Cause.** The round's idempotency keys are lost with it. Any submission may repeat one of them, and would be listed twice if the round returns.

**Partly fixed.** A request without an idempotency key is always a new entry, so it cannot repeat one of that round, and is now published once the round is given up after two minutes. The project's clients and gateways always send a key, so they still wait.

**Open.** Publishing keyed data at once would trade the wait for a wrong answer. A client could mark its key's first use, but a proxy that repeats the request would repeat that mark. The namespace index could exempt the namespaces without entries in that round, but only once a later summary covers it. Since [L721](bug-l721-timeout-reduces-durability.md), no such round is acknowledged where ordinary members cover the columns, but it can still be committed.

**Test.** `TestLostRoundHoldsBackNoDataWithoutAKey` failed without the fix. `TestLostRoundHoldsBackNoNewDataOfAnotherNamespace` is an expected failure.
