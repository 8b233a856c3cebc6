# P621: failed dials of a large start or outage left a false `quorum_at_risk`

**Found by** [both runs with 6,000 real members](../runs/where-the-time-goes.md). In the second, 18% of the members reported it 96 s after the cold start, before any fault, and about 22% still did four minutes later. With 2,100 real members, 41% reported it 90 s after 920 had returned. Rounds were not affected.

**Cause.** One failed dial counts a member as down until it is heard again. A node that nobody watched dialed one such member every 5 s, and none within 45 s of its failure, so 100 failures took over eight minutes to clear. A watched node dialed the members that it had never contacted first. The margins were then cached for up to another minute.
That the failures of a cold start are the record check's dials to overloaded voters is an inference; the members' logs were not kept.

**Fix.** While it reports a problem, a node dials one member that counts as down every 5 s, from 5 s after the failure, whether or not it is watched. Each such member that connects causes three more dials, within the budgets for handshakes and CPU time. They stop when the problem is gone. A return also ends the cached margins within a second.
Letting failures expire would have been cheaper, but would also end true warnings, and call members safe that nobody has heard.

**Cost.** After an outage, a member that warns makes up to one handshake for each member that it counts as down, and at most three failed dials for each that has returned. While a few members stay down, their dials follow the backoff, which starts below 45 s.

**What remains.** The warning is as old as the last dial. It lasts until one recheck has succeeded and the others have followed, which is under 24 s in the test. A member that is short of CPU time all along makes one such dial in 4 s.

**Test.** `TestOneFailedDialToEachOfManyVotersIsNoLastingRisk` failed before the fix. It now also requires the warning at first, and its end after 24 s instead of two minutes.
