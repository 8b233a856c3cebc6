# W220: a cursor beyond a shortened chain got empty pages

**Found by** a model tester, by reading the code, and then on real processes.

**Trigger.** A reader has listed up to round 47, and the operator gives up the rounds after 3 with `--base-round`. Pages were empty and subscriptions, `list --follow` and `Client.Follow` silent, although new entries were acknowledged. The error `discarded` came only once the new chain had passed the old one: after `--base-round none`, as late as the old chain was long. Conversely, a server with the old checkpoint called a cursor of the new chain `discarded`.

**Cause.** A round number and a hash do not say whether the server or the cursor is behind.

**Fix.** A cursor has the configuration version of its header. A checkpoint of a later version that ends before the cursor proves `discarded`, and one of an earlier version gives `unavailable`. A follower compares each newer checkpoint with its last round.

**Tests.** `TestCursorBeyondAShortenedChainIsDiscardedAtOnce`, `TestLaggingCatalogCallsNoValidCursorDiscarded` and `TestFollowerDoesNotWaitForAShortenedChainToReachItsRound` failed before the fix.
