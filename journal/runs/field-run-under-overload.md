# 2,100 real members under overload

## The questions

One machine cannot run enough members to answer these, because the collapse of 754bae65 came from traffic that grows with the members, and from a committee of 255:

1. With thousands of members on crowded hosts, do intervals of 2 s and 1 s slow the network down instead of stopping it, without a failover, and does it recover within three intervals?
2. How long does the first round take after mass restarts?
3. Does `network update --replace-committee` repair a lost quorum at that size?

The layout is that of the run which found the collapse, so that the figures can be compared: 2,100 members on 50 machines of 8 cores, 12 hubs with 2 cores, two publishers with 4, and one machine for the clients.

## Method

Commit d820ea81 ran once, for 20 minutes, with `sha256`, scale 8, MTU 1,500, and round trips of 30 ms inside each of two sites and 100 ms between them. Tunnels used the machines' cores, and the hypervisor took up to a third of a member's machine and a fifth of a hub's.
Two gateways took 7 requests a second over 12 namespaces, and 4 to 8 large submissions kept the rounds full. The scripts were those of the earlier run, whose machines were busier, so small differences mean nothing.
The run lacks the later [custody digest](../decisions/first-dials.md), and the changes for [busy hubs](../decisions/busy-hubs.md), which it prompted.

## Overload

| Interval | Duration | Acknowledged, kB/s | Longest pause | Rows of 6 | Members' median wait by round | Busy: hubs; members' machines | 754bae65 |
|---|---|---|---|---|---|---|---|
| 4 s | 45 s | 197 | 4 s | 6 | 0.9 to 1.1 s | 27 to 35%; 21 to 24% | |
| 2 s | 85 s | 153 | 7 s | 1 to 6 | 0.7 to 6 s | 77 to 86%; 54 to 62% | Waits of 4 to 12 s, with 0 to 2 rows |
| 1 s | 135 s | 174 | 7 s | 1 to 5 | 0.8 to 5.5 s | 72 to 82%; 62 to 72% | Nothing for 165 s, and five failovers |
| 12 s again | 70 s | The limit | | 6 | 1.0 to 1.1 s from the first round on | 16 to 23%; 14 to 24% | Waits of 4 to 17 s for minutes |

The collapse is gone. There was no failover, no acknowledgement had reduced durability, and every member accepted each of the 47 checked rounds. The leader's memory peaked at 340 MB in the samples, and each `network update` took 10 to 16 s.

Throughput was 77% and 88% of that at 4 s, so **the target of 80% is missed at 2 s**, and the true peak probably lies between 2 and 4 s and is higher. The hubs were the bottleneck, and the members were not short of CPU time, so the rounds shrank and grew in turn. [Overloaded hubs](overloaded-hubs.md) divides their time.
The last round before the return to 12 s waited 13 s, until the next term's first round was accepted.

## Restarts

| Event | Median | p99 | 754bae65 | Target |
|---|---|---|---|---|
| 45% restart 1 s before a release, 20% with wiped stores: that round | **3.96** | 9.9 | Median 5.4 | Median 1.5 |
| The next round | 1.01 | 1.24 | 0.8 | |
| All nodes restart: the first round, 5 s later | 2.74 | **5.85** | p99 13 | p99 4 |
| 44% return after 45 s: the first round, 5 s later | 3.35 | **4.47** | 3.4; 15 | p99 4 |

These figures include the restarted members, and the earlier run does not say how long before a release its members started. No node reported `quorum_at_risk` 50 s after the return, against 846 after 90 s.

## A lost quorum

With 902 members and the leader killed, `network update --replace-committee` succeeded in 173 s, and acknowledgements resumed within 7 s. `audit`, which ran beside it, had printed nothing after 200 s, as before.

Then the other publisher and all hubs were killed too, while 991 submissions were still waiting. New clients listed and read all 77,998 acknowledged entries, each once and with the right bytes, and two subscribers had the same order. No log showed a crash.
