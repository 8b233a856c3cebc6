# W65: `--skip-lost` dropped intact rounds if the client reached one member

**Found by** a model tester on real processes (`skip_lost_after_partial_outage.py`): 13 of 32 entries were omitted.

**Cause.** The fix of [W3](bug-w3-skip-lost-after-outage.md) took any node's reply as proof that the link works. `audit` had the same mistake.

**Fix.** A fresh seal shows that most voters are up. While there is one, a loss counts only if over a quarter of 31 random voters answer, both before and after the failed read. `audit` makes that check once, before it reports lost rounds. Without a fresh seal the silent members may be gone for good, so the loss is reported.

**The client's clock.** A model found by reading that a clock over three intervals ahead made every seal look old, which disabled this check. A header that seems old now counts as old only once no newer one has followed for three intervals, or a minute at most. That wait happens once, and only while few voters answer. `TestClientWhoseClockIsAheadLosesNoRoundWhileTheNetworkSeals` failed before. A clock that is behind only delays the report of a real loss by its offset.

**Cost.** The first of a run of lost rounds is read twice, which takes one more timeout.

**What remains.** A client that reaches a few members while nothing is sealed, or only members that are cut off with it, cannot tell that from the death of all others. The manual defines a loss by the reachable nodes, and each skipped round is named.

**Test.** `TestClientThatReachesOneMemberLosesNoRoundWhileTheNetworkSeals` failed before the fix. It also checks that the list goes on without seals.
