# P2: missed deadlines on slow links (partly fixed)

A model's sweep found 12 failing seeds among 512. Any change moves them: six failed when this work began, and seven when I traced them. All figures are simulated at scale 8, where a column has 12.6 kB.

| Seed | First late member | Due | Downlink time; deadline | What crossed the link instead |
|---|---|---|---|---|
| 9000268 | Restarted with 32 groups, on 0.9 to 1.5 Mbit/s | 16 samples | 2 s; 46 s | The custody rise of two older rounds. The samples were never requested. |
| 9000149 | End of a partition, on 0.45 to 0.75 Mbit/s | 24 columns | 5 s; 16 s | The previous round, partly twice, and about 1,500 control messages |
| 9000501 | The same, with a wiped disk | 24 columns | 5 s; 18 s | Handshakes, about 900 control messages, and only 7 chunks a second |
| 9000378 | All links at 0.45 to 0.75 Mbit/s, no hub | About 15 columns | 3 s; 21 s | Control messages and subscriptions, and 10 chunks a second |
| 9000335 | A fallen downlink, a paused publisher and no hub | 16 columns | 2 s; 34 s | The next rounds, with duplicates |
| 9000181, 9000508 | End of a partition, on 0.3 and 0.2 Mbit/s up, beside a TCP download | 24 columns | 1 s; 14 and 15 s | The TCP download, and older rounds |

So the links could have carried every case.

**Fixed.** `PriorityRecent` was first in, first out, so samples with a deadline waited for older rounds without one. It now serves the newest round first. `TestSamplesOvertakeTheCustodyRiseOfEarlierRounds` failed before. Seed 9000268 went from five violations to two. Seeds 9000335 and 9000508 pass, possibly by chance.

**Tried without success.** Each of these left the same five seeds failing, and was dropped:

| Attempt | Violations in those seeds |
|---|---|
| None | 38 |
| Backfill joins a live round after half an interval, unless the downlink is full | 31 |
| 16 instead of 6 requests at once for due custody | 27 |

**Open.** The long test `TestFaultsOnSlowLinksMissNoDeadline` runs the five seeds as a known bug. It requires that their only violations are delays.

## Later seeds

A model checked every violation of these seeds at 2a4cf5b. Each is a missed deadline, and none is a loss or a wrong answer. Each late node then stored, sampled or accepted the round by itself.

"Due" is the first late node's columns of that round, and "Transfer" their time at its mean downlink rate, without other traffic. A deadline leaves at least 12 s. "Late" is the worst of all violations.
The last column is what the history shows; only the cause of P48 was traced through the messages.

| Seed | Violations; nodes | Down; up, in Mbit/s | Due | Transfer | Late | Circumstances |
|---|---|---|---|---|---|---|
| 1952007 | 14; 14 | 1.9; 1.9 | 201 kB | 0.8 s | 9.0 s | The round was released inside a partition, without a hub, while all members' links had at most 0.75 Mbit/s. Two later rounds and custody rises shared the links. 81e0f60 has 334 violations. |
| 1952019 | 8; 3 | 1.5 with bursts; 0.19 | 302 kB | 1.6 s | 19 s | Two wiped members with 24 columns and a joiner fetched later rounds first. |
| 1952153 | 3; 3 | 1.5 beside TCP; 0.19 | 18 kB | 0.1 s | 1.0 s | Each member had just restarted, and fetched earlier rounds meanwhile. |
| 1952185 | 1; 1 | 1.5 with bursts; 0.19 | 436 kB | 2.3 s | 8.4 s | The only hub died during the round. One of 32 columns was late. |
| 1952239 | 43; 38 | 0.75; 3.1 | 218 kB | 2.3 s | 19 s | Three members fetched later rounds before that of a paused publisher. The other 40 violations concern the withheld round of [P48](bug-p48-gathering-from-slow-uplinks.md). |
| 1960025 | 1; 1 | 3.0; 0.19 | 101 kB | 0.3 s | 18 s | A joiner fetched earlier rounds meanwhile, without a hub. |
| 1960079 | 2; 2 | 3.0; 0.19 beside TCP | 101 kB | 0.3 s | 6.0 s | Two members joined, the hubs were cut off, and the publisher paused. |
| 1960110 | 2; 2 | 1.3; 3.1 | 327 kB | 1.9 s | 0.6 s | Wiped members with 24 columns, after a partition |
| 1960172 | 3; 3 | 0.75; 0.75 | 327 kB | 3.5 s | 5.2 s | Restored members with 24 columns, after a partition |
| 1960255 | 2; 2 | 3.0; 0.31 | 136 kB | 0.4 s | 5.5 s | A withheld round without a hub. Later rounds came first. |
| 1960261 | 1; 1 | 1.5; 0.19 beside TCP | 113 kB | 0.6 s | 5.1 s | A joiner fetched earlier rounds meanwhile, without a hub. |
| 1960265 | 1; 1 | 1.5 with bursts; 0.19 | 327 kB | 1.7 s | 0.3 s | A wiped member with 24 columns, while the hub was down |
| 1960324 | 4; 3 | 0.75; 0.75 | 109 kB | 1.2 s | 9.4 s | Restored members, without a hub |
| 1960526 | 1; 1 | 1.5 with bursts; 0.19 | 402 kB | 2.1 s | 0.2 s | A rise to 32 columns |
| 1960530 | 2; 1 | 0.48; 2.0 | 113 kB | 1.9 s | 31 s | A wiped member had just started, and was then partitioned. |
| 1960616 | 5; 5 | 1.5 beside TCP; 0.19 | 109 kB | 0.6 s | 4.0 s | The round's publisher was cut off, and later rounds came first. |
| 1960619 | 3; 3 | 3.0 beside TCP; 0.19 | 109 kB | 0.3 s | 1.3 s | The same. A read also timed out, as in [P1](bug-p1-reads-on-slow-links.md). |
| 1960670 | 1; 1 | 3.0; 0.62 beside TCP | 109 kB | 0.3 s | 13 s | The publisher died 2 s after the release, without a hub. |
| 1960728 | 1; 1 | 0.61; 0.61 | 101 kB | 1.3 s | 1.4 s | A restored member, and a paused publisher |
| 1960737 | 3; 2 | 3.0; 0.19 beside TCP | 113 kB | 0.3 s | 1.4 s | Restored members, without a hub |
| 1960909 | 3; 3 | 0.90; 0.90 | 327 kB | 2.9 s | 7.1 s | Restored members with 24 columns, after a partition. One stayed pending, as in [P35](bug-p35-starved-record-check.md). |
| 1960957 | 3; 3 | 1.5 beside TCP; 0.19 | 101 kB | 0.5 s | 1.6 s | The round's publisher was paused, and later rounds came first. |
| 1960962 | 1; 1 | 1.5 with bursts; 0.62 | 218 kB | 1.2 s | 7.6 s | After an outage of 40 s, later rounds came first. |
| 1960972 | 1; 1 | 1.5; 0.19 beside TCP | 151 kB | 0.8 s | 1.6 s | The round's publisher was paused, and later rounds came first. |
| 1960986 | 8; 5 | 0.46; 1.9 | 201 kB | 3.5 s | 16 s | The hub restarted, and later rounds' custody came before the samples. |

So the links could have carried every case, and none belongs to [P3](bug-p3-links-below-the-floor.md).

[link-state](../decisions/link-state.md#missed-deadlines-on-slow-links) traces three later seeds, and has one more attempt without success.

[The latest sweeps](../runs/slow-link-seeds.md) list the causes that remain. The test also searches a scenario with a backlog on fallen links.
