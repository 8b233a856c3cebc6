# S53: Fast clocks at the upgrade can still prune early

The author of the retention floor recorded this hazard, and a model tester showed it in the simulator.

**Trigger.** Most voters' clocks are ahead at their first start with the floor, and the stored rounds span less time than their count suggests.

**Cause.** The first ages are the least of what the wall times and the later rounds show. Both overstate the age here.

**Fixed in part.** The estimate counts the later *stored* rounds instead of subtracting numbers, so skipped numbers no longer count (`TestUpgradeWithAFastClockTakesNoSkippedNumbersForTime`).

**Open.** A publisher that really released rounds faster than the interval (`TestUpgradeWithAFastClockTakesNoBurstOfRoundsForTime`, an expected failure). Starting all ages at 0 would close it, but every upgraded network would need disks for two windows. The uptime that the last release stored would close it only for stores that have run that release for a window.
