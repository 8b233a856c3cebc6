# H32: a committee took over without a margin for elections

**Found by** a model tester (`tester3/committee_without_election_margin.py`).

**How it showed.** Five members that had not started were added to nine voters. The committee of 14 took over, and one more failure then blocked every election. The old one could have lost three.

**Cause.** `getMargin` measured the distance to a quorum, although an election needs three fifths. The required eighth was also rounded down, to nothing below 8 voters.

**Fix.** The margin is now that of an election. A committee with silent voters takes over only with the acting one's margin, or with an eighth to spare if all its voters have records. So members that never started cannot lower the margin.

**Cost.** A new committee waits longer while some of its members are absent. The acting one publishes meanwhile.

**Test.** `TestUnstartedMembersDoNotLowerTheElectionMargin`.
