# P744: Short stalls overflow members' router queues

**Fixed, apart from a starved hub's bursts.** A model saw it in three runs with 256 real members, which dropped 41, 4,168 and 17,940 packets as their host got busier. Those runs were not repeated, so the causes below are those of a smaller reproduction.

**Reproduction.** 32 members at 25 Mbit/s, two hubs and a publisher at 1 Gbit/s run as processes behind `tbf` queues of 100 ms, with `sha256`, 48 rows and no delays, on five cores of a shared host with a load average of 60 to 230.

| Packets dropped at the members, up + down | Without the fixes, three runs | With them, three runs |
|---|---|---|
| Each member is stopped for up to 60 ms about every 150 ms, in the first 22 s | 8,589; 5,862; 7,648 | 687; 2,175; 1,392 |
| The same during four rounds | 3,270; 2,213; 3,511 | 47; 58; 279 |
| Both hubs are stopped for 250 ms in every 580, during four rounds | 1,655; 1,099; 664 | 359; 200; 111 |

**Causes.** My guess was that the scheduler catches up after a late timer. It does not: a step sends at most 10 ms of the uplink, or 50 ms on an overloaded node, and stalls of up to 200 ms in rounds without probes dropped nothing at the uplinks.

1. A probe's burst that waits in the socket seems to pass in no time, so the next probe was up to four times as large. A log of 1,076 probes showed bursts of up to 385 ms, and nearly every large one followed a result with a lag. Stalls below 100 ms do this, because longer ones suspend probing.
2. After a stall, a hub sent all overdue chunks at its own rate, so one member could get more than its queue holds.

**Fix.** A member's probe that met a lag grows to no more than the usual 45 ms at the current estimate. A node paces its chunks to a member's downlink once that member has 25 ms of them to receive.

**Cost.** A member that lags during every probe cannot measure a rate far above its estimate until it stops lagging. Hubs are exempt from that limit.
The waits of these runs varied by more than a factor of two with the host, and showed no gain. In one simultaneous pair on the overloaded host, the pacing alone cut the rounds' drops from 3,207 to 925, but raised the median wait by 13%, probably because paced packets need timers.
A starved node therefore no longer paces a backlog. **That exemption came after the table, and removes the gain of its last row,** whose hubs are starved. The gain after a single stall was not measured on processes.

**Tests.** `TestProbeThatMetAStallDoesNotGrow` and `TestBacklogForOneMemberLeavesAtItsDownlinkRate` fail without the fixes. The second also expects the failure for a starved node.
