# P740: an offer that cancels a pending fall is confirmed without peers

A model tester of [W717](bug-w717-repeated-rise-unreplicated.md) found this on real processes. A member offered 64 and then 16, was cut off, and offered 64 again, which succeeded at once. After a disk loss it recovered the offer of 16, and fell to that one window later. Its custody did not shrink within the window.

**Cause.** `applyOfferedCount` starts the check of a rise only above the advertised count, which is still 64 during the hold.

**State.** Open, and not attempted. Peers report the custody sequence of a stored record, which an offer alone does not raise.

**Test.** `TestOfferThatCancelsAFallIsNotConfirmedWithoutPeers` is expected to fail.
