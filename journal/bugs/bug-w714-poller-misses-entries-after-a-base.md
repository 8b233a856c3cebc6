# W714: a poller with `--from-round` silently missed entries after a base

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** A program repeats `list` with the round that the last call named. The operator gives up earlier rounds, whose numbers are used again. Every call succeeded, and the entries under those numbers were never delivered.

**Cause.** The position was a number without a hash.

**Fix.** `list` and the Go client also supply and take the gateway's cursor, which fails with `discarded`. A number fails so too while it is beyond all released rounds. The first fix omitted that check for followers, which a model tester found.

**Limit.** A number cannot show the discard once the new chain has passed it, so pollers must move to the cursor. A follower takes a cursor but supplies none, so one that restarts by a number has the same limit.

**Cost.** A list from a future round now fails instead of being empty, and so does a follower instead of waiting. A cursor needs the network even with an archive.

**Test.** `TestListContinuesByACursorThatDetectsDiscardedRounds`, which also has the expected failure of the limit.
