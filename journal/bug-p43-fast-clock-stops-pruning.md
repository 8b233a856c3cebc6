# P43: a clock that was briefly ahead stopped pruning

**Found by** a model tester, on real processes.

**How it showed.** A member's clock was a year ahead for 3 s. The member pruned nothing afterwards, also after a restart, until its disk was full and it accepted no round.

**Cause.** A round's age runs from its storage time, and one stored time covers all later rounds until the clock passes it. Nothing lowered a time in the future.

**A first fix lost data.** It lowered the stored times to the present. A model tester set most clocks back for 5 s, which lowered all of them for good. Postdated rounds age by that time alone, so after a change of the interval, 7 of 8 nodes pruned an acknowledged round early.

**Fix.** No stored time is lowered. Once a round's storage time has been in the future for a whole window by the monotonic clock, its release time decides, and such a time is dropped once pruning has passed its first round. The present is the local time, or the median if most compared clocks contradict it.

**Limits.** A restart begins that window again (`TestRestartsAfterAClockStepDoNotStopPruning`, expected to fail). To prune at once, stop the node and delete `store/state/round-ages`. A step of less than a window still delays pruning by its size, because that time is no longer in the future when the round expires. After a larger step, one window of that node's rounds has no storage times, so a publisher that backdates them and signs a far higher number makes that node prune early, as in [L18](bug-l18-fast-clock-prunes-early.md). Lowering the times avoided both, and failed as described above.

**Tests.** `TestClockThatIsOrWasAheadDoesNotStopPruning` fails without a fix, and `TestClocksThatWereAllBehindDoNotHastenThePruningOfAPostdatedRound` with the first one. `TestClockThatWasBehindDoesNotHastenThePruningOfABackdatedRound` covers one slow clock.
