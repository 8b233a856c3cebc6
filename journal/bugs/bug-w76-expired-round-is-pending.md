# W76: an expired round was briefly `pending`

**Found by** a model that tried a [lead](../runs/report-leads.md) on real processes. A wiped member called a round's header `expired`, and then its verdict `pending`.

**Cause.** The verdict used only the store's bound, which follows the members' claims at the next pruning, up to an interval later.

**Fix.** A missing round below the floor is `expired`, as its header is. Before the members have answered, nothing proves the expiry, so the round is still `pending` then.

**Test.** `TestMissingRoundThatTheMembersHavePrunedIsExpired`.
