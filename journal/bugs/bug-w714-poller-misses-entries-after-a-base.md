# W714: a poller with `--from-round` silently missed entries after a base

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** A program repeats `list` with the round that the last call named. The operator gives up earlier rounds, whose numbers are used again. Every call succeeded, and the entries under those numbers were never delivered.

**Cause.** The position was a number without a hash.

**Fix.** `list` and the Go client also supply and take the gateway's cursor, which fails with `discarded`. A number fails so too while it is beyond all released rounds. The first fix omitted that check for followers, which a model tester found.

A follower took a cursor but supplied none, so it could restart only by a number. The last entry of each round now has one, and `list --follow` names it when it is interrupted.

**Limit.** A number cannot show the discard once the new chain has passed it, so pollers must move to the cursor. The call of a poller of the old chain is then the same as that of a poller of the new one. Refusing the reused numbers would stop the latter for good, and after a launch from a backup no node knows which numbers they are.

**Cost.** A list from a future round now fails instead of being empty, and so does a follower instead of waiting.

**Test.** `TestListContinuesByACursorThatDetectsDiscardedRounds`, which also has the expected failure of the limit.
