# P740: an offer that cancels a pending fall was confirmed without peers

A model tester of [W717](bug-w717-repeated-rise-unreplicated.md) found this on real processes. A member offered 64 and then 16, was cut off, and offered 64 again, which succeeded at once. After a disk loss it recovered the offer of 16, and fell to that one window later. Its custody did not shrink within the window.

**Cause.** `applyOfferedCount` started the check of a rise only above the advertised count, which is still 64 during the hold.

**Fix.** Any offer above the required count starts that check. A changed offer raises the record's custody sequence, and the check now starts again with each sequence, so reports of the earlier offer do not count. The lowest count that was required meanwhile is stored, so a retry after a restart waits too.

**Cost.** Such an offer takes a second or two, and gets `not_ready` while too few members answer. Peers write a changed offer above 8 columns at once, also if it is lower.

**Tests.** `TestOfferThatCancelsAFallIsNotConfirmedWithoutPeers` failed without the fix. `TestOfferThatCancelsAFallIsConfirmedByPeers` checks that such offers still succeed.
