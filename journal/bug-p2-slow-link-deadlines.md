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

So the links could have carried every case, and none belongs to [P3](bug-p3-links-below-the-floor.md).
