# S53: Fast clocks at the upgrade can still prune early

The author of the retention floor recorded this hazard, and a model tester showed it in the simulator.

**Trigger.** Most voters' clocks are ahead at their first start with the floor, and the stored rounds span less time than their count suggests.

**Cause.** The first ages are the least of what the wall times and the later rounds show. Both overstate the age here.

**Fixed in part.** The estimate counts the later *stored* rounds instead of subtracting numbers, so skipped numbers no longer count (`TestUpgradeWithAFastClockTakesNoSkippedNumbersForTime`).

The time since the newest header's release no longer counts either, so fast clocks at the upgrade and a burst do not suffice (`TestUpgradeWithAFastClockTakesNoBurstOfRoundsForTime`, formerly the expected failure). That delays pruning by the upgrade's downtime, in which no round is added.

**Open.** The publisher's clock and most voters' clocks are ahead together, after a burst of rounds (`TestUpgradeWithAFastClockTakesNoPostdatedBurstForTime`, an expected failure). Every stored time and count then agrees with a window that has really passed. Starting all ages at 0 would close it, but every upgraded network would need disks for two windows. The uptime that the last release stored would close it only for stores that have run that release for a window.

**Closed** by [importing only uptimes](../decisions/retention-of-late-rounds.md). The expected failure is a plain test.
