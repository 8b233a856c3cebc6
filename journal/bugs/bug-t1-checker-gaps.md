# T1: the checker passed histories that break promises 1 and 6

**Found by** a model tester, which edited a correct simulated history. `colonnade-lab check` passed it with members that never received a seal, with every acknowledgement 2 s before its checkpoint, and without any commit.

**Cause.** The first two had no rule. Without commits, and for the whole run after any host failure, the rules about stored copies returned silently.

**Fix.**

- A node's acceptance needs its own record of the seal, and an `accepted` of the API needs some node's. The simulator also reads the seal from the store.
- An acknowledgement needs a checkpoint of its term for that round or a later one, or the start of a higher term, which commits one.
- Accepted data without any commit invalidates the run. A host failure affects only the rounds within one round of the outage.
- The report lists [each skipped rule](../../internal/lab/checker/doc.go).

The same mistake was in the seal's evidence. On real processes, a node that was down counted as having stored the round, even if it had been killed long before the release. Now only an interruption during the round excuses a missing record.

**Limits.** The history has no checkpoint's gaps, so only the rules for lists notice an acknowledged round that was given up. The rule for host failures was tested on edited histories, not on several hosts.

**Tests.** `TestSampledRoundRules`, `TestSealedAcknowledgementRules`, `TestStorageRules`, `TestRunWithoutCommitsIsInvalid` and `TestSkippedRulesAreReported`. The unchanged reproducer now reports all three edits.
