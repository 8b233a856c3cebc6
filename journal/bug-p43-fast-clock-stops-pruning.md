# P43: a clock that was briefly ahead stopped pruning

**Found by** a model tester, on real processes.

**How it showed.** A member's clock was a year ahead for 3 s. The member pruned nothing afterwards, also after a restart, until its disk was full and it accepted no round.

**Cause.** A round's age runs from its storage time, and one stored time covers all later rounds until the clock passes it. Nothing lowered a time in the future.

**Fix.** Storage times now come from the local clock unless most of the compared clocks contradict it, and then from their median. Once it has compared clocks, a node lowers every later storage time to that time, which also repairs existing stores. The local clock alone must not decide that: if it were set back for a while, a backdated round would be pruned early.

**Cost.** A clock that is wrong at a start, before the comparison, keeps a round until one window after the comparison. Among members of 81e0f60, which report no time, only the local clock decides, as in [L18](bug-l18-fast-clock-prunes-early.md).

**Tests.** `TestClockThatIsOrWasAheadDoesNotStopPruning` fails without the fix. `TestClockThatWasBehindDoesNotHastenThePruningOfABackdatedRound` covers the other direction.
