# P35: a new or restored member stayed pending for minutes (partly fixed)

**Found by** a model's sweep, in 8 of 1,000 slow-link seeds at d6ef96c.

**How it showed.** A wiped, restored or new member had its samples and the seal, but accepted up to 200 s later.

**Cause.** Since [W26](bug-w26-wiped-member-accepts.md), verdicts wait for the record check, which still ran as background work:

- It dialed only with spare handshake capacity. On an uplink of 0.2 Mbit/s, the other dials left none (seeds 1910035, 1910052 and 1910092).
- Each new registry restarted the 8 s after which its sample grows and relays are used. Frequent stake changes thus stopped it on any link (seed 1910421).
- Without a full-custody node, a restarted member also needs about 26 connections for its [witnesses](bug-w44-forged-seal.md). Those dials needed spare capacity too, so it gained one every 4 s (seed 1910052).

**Fix.** An overdue record check and a witness poll from its third attempt on share one dial a second beyond the budget, in bursts of four. Only the first registry restarts the check's timer.

**Cost.** Such a node makes up to one further handshake a second, which is about 50 kbit/s.

**Tests.** `TestRecordIsConfirmedWithoutSpareDialCapacity`, `TestRecordIsConfirmedWhileTheRegistryKeepsChanging` and `TestOverduePollDialsAtABoundedRateWithoutSpareCapacity` failed before the fix. Seed 1910052 now passes.

**Open.** Seed 1910211 still accepts a round 41 s after the last start, with a limit of 36 s. A trace of that member, whose uplink estimate is 0.2 Mbit/s, shows why:

| Time | Event |
|---|---|
| 52 s | It samples round 5 with 8 columns, while its record check is unfinished. |
| 61 s, 81 s | It restarts with 32 columns, so round 5 needs 24 more. |
| 102 s | Its record check ends. Until 118 s it mostly downloads newer rounds. |
| 121.2 s | It has the 32 columns of round 5. |
| 121.5 s | It accepts the round. |

The verdict thus waits for downloads, as in [P2](bug-p2-slow-link-deadlines.md), and faster dials did not help. Accepting with the 8 columns would bring back W26, because they were chosen before the member knew its count.
`TestRestartsOnSlowUplinksWithoutHubsMissNoDeadline` runs the seed as a known bug.

## Dials to members that are down

A model's simulation restarted a tenth of the members on uplinks of 0.3 Mbit/s while others were killed. A record check dialed its sample in a fixed order, so repeated dials to the first members that were down kept the few dial slots.

**Fix.** Members without a failed dial go first. In one run each, the longest wait fell from 54 s to 21 s with 150 members and a third killed, and from 113 s to 43 s with 244 members and 40% killed. The second is still above the limit of 36 s; it was not traced, but a majority of a large sample takes that long at one dial a second.

**Test.** `TestFailedDialsDoNotStarveTheRecordCheckOnASlowUplink` fails without the fix.

## Dials for an unobtainable round

In seeds 9860073 and 9910331, the fetch engine dialed 41 and 32 holders of a round that nobody could supply, against 13 and 21 dials of the record check. Over a third of all dials failed in the congested uplink. The check ended 70 and 54 s after the start. [More dial slots for it](../decisions/slow-handshakes.md#changes) gained nothing measurable.
