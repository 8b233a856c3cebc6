# P43: a clock that was briefly ahead stopped pruning

**Found by** a model tester, on real processes.

**How it showed.** A member's clock was a year ahead for 3 s. The member pruned nothing afterwards, also after a restart, until its disk was full and it accepted no round.

**Cause.** A round's age runs from its storage time, and one stored time covers all later rounds until the clock passes it. Nothing lowered a time in the future.

**A first fix lost data.** It lowered the stored times to the present. A model tester set most clocks back for 5 s, which lowered all of them for good. Postdated rounds age by that time alone, so after a change of the interval, 7 of 8 nodes pruned an acknowledged round early.

**A second fix lost data too.** It ignored a storage time that had been in the future for a window, so the release time decided alone. With a slow publisher clock, a model tester made members prune early ([L31](bug-l31-slow-clocks-prune-early.md)). A restart also began that window again.

**Fix.** No time is lowered. Each storage time also has the node's uptime, summed over all runs from the monotonic clock. That sum never advances faster than real time, so a window of it proves the age. It is in the same file as the storage times, so a crash or a restored copy only loses uptime. Files without it start at 0.

**Cost.** Until the clock passes the wrong time, downtime and suspensions do not count, so pruning is late by their duration. Each restart then also loses up to 1/256 of a window. The file is written every 1/256 of a window even without new rounds.

**Tests.** `TestClockThatIsOrWasAheadDoesNotStopPruning` fails without a fix, and `TestClocksThatWereAllBehindDoNotHastenThePruningOfAPostdatedRound` with the first one. `TestRestartsAfterAClockStepDoNotStopPruning` and `TestBackdatedRoundsAfterAForwardClockStepAreNotPrunedEarly` fail with the second.

## Rounds that a fast clock also signed

A model tester set the publisher's clock a year ahead for a window of 600 rounds. Afterwards the publisher pruned its own store at 256 rounds per window. Those rounds had not looked postdated when they were stored, pruning found them one listing at a time, and each find raised the uptime of all later rounds.

**Fix.** The first find also records which rounds were stored by then. Its step proves their age, so later finds among them raise nothing. A header that arrives within that range shortens it. `TestManyRoundsStoredWithAFastClockArePrunedAfterOneWindow` fails without the fix.

**Remainder.** Pruning still stops once, for a window of uptime from the first find, so that node needs space for two windows.

**Closed** by the [committed floor](../decisions/retention-floor.md), which replaces the rules and tests above. `TestCorrectedClocksNeitherHastenNorDelayPruning` covers it.
