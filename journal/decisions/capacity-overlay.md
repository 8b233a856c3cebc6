# An overlay that follows capacity

Figures are simulated p99 in seconds with 324 members at scale 1 and datagrams, one run each, unless a line says otherwise. The simulator's CPU costs fell
twice during this work, so only figures in one row or sentence are comparable. [dissemination.md](dissemination.md) has the design that this changes.

## The roofline

96 chunks take 0.545 s of a 25 Mbit/s downlink. Until a relay has its first chunk and has forwarded it, only hubs can send, and they have 27% of the members' total downlink.
The downlink is therefore full from about 0.14 s, and the median cannot be much below 0.685 s. The simulator gives 0.685 s. A p99 of 0.70 s would leave 15 ms for
the member's position, the 2% error of its estimate, and the slowest of 70 senders.

A trace of every chunk on 128 separate one-core machines (`tbf`, `kzg`, four rounds) agreed:

| Stage | p10 | p50 | p99 |
|---|---|---|---|
| Header | 0.053 | 0.060 | 0.091 |
| First chunk | 0.084 | 0.113 | 0.162 |
| 24th chunk | 0.273 | 0.292 | 0.324 |
| 48th chunk | 0.421 | 0.440 | 0.475 |
| 90th chunk | 0.665 | 0.684 | 0.731 |
| 96th chunk | 0.699 | 0.719 | 0.801 |
| From there to the durable verdict | 0.002 | 0.003 | 0.010 |

So CPU no longer limits a member, and the tail is its last chunk.

## Hubs

Dealing trees to full-custody nodes in turn moved 748 of 768 trees when a 41st joined. Plain rendezvous hashing moves 19, but by the binomial distribution gives the busiest of 40 hubs
half as many trees again, and a hub's relays are on the critical path. Rendezvous hashing with a quota per hub moves 49, and no hub has more than 19.

Quotas follow the lower of a node's two advertised rates. One member with 128 groups on a home link took the p99 from 0.77 to 1.48 s; now it is no hub (0.77 s), also when it claims a fast
uplink. A node that lies about both directions is a hub for one round. Its children then avoid it for one round, and for 32 and 1,024 after each relapse. Having the publisher probe each hub first
was not built: a node that can alter its record can also answer probes quickly and then stall.

## Relays

| Change | Effect |
|---|---|
| A member relays a number of trees in proportion to its uplink; hubs take the share that their uplinks allow | Mixed uplinks 1.22 s with measured rates, against 1.68 s on real machines with configured ones before |
| A tree with few custodians counts out its relays, and a hub always admits planned ones | `fast-links` 0.53 to 0.42 |
| A hub's copies for other hubs go last | With 6 hubs they are 37% of a hub's uploads. Measured with the release order and a 5% packet overhead: 100/20 links 0.857 to 0.825 |
| A root that the publisher rejected retries after 2 s | `thin-columns`, the round after the failure: 1.64 to 0.90 |
| Relays shed leaves tree by tree | See below |

**Large networks were slower:** 0.72 s at 324 members, 0.75 at 1,000 and 0.84 at 3,000. Header sources and the hubs' share of samples were suspected first, and gave 10 ms.
A histogram showed the cause: only 4.5 of a member's 8 trees had children, 10 each. While hubs still advertised the initial rate, the plan had few relays with large fanouts, and
a parent never gave up a child as long as its total was within budget.

## The schedule

| Change | `reference` |
|---|---|
| Before | 0.80 to 0.85 |
| Slots count from the release, whose time the header's path sums up, and not from the header's arrival | 0.766 |
| Leaves may be sent one hop earlier | 0.749 |
| A sender starts colliding slots early, and not late | -0.008 |
| The third reservation of a sample is not declined | 0.756 to 0.739 |
| Uplink probes in waves, two header hubs, even fanouts | 0.728 to 0.717 |

The real trace found the fourth row: in 13 of the 25 slow members examined, the last chunk was a sample that three custodians had declined. It was then pulled, and a pull waits for
room on the downlink. Sending the third attempt as a plain request fixed that, but its chunk came at once and overflowed the queue in large rounds (3.0 s). With its slot kept, and slots
4% wider, `large-round` takes 2.54 s.

A member with a slower downlink than most first gets the chunks that it relays. Starting its leaf slots after those took its drops from 30,000 in four rounds to 3,500 in two, and the other members' median from 0.84 to 0.70 s (30% at 10 Mbit/s).

Each hub first rebuilds only the columns that it heads, which replaced turns by stripe: `home-publisher` 3.72 to 3.26 s (128 members).

**What did not help:**

- Samples from hubs in the gaps of the custody phase: 5 ms at the median, nothing at the p99.
- Lowering a sender's budget by its predicted idle time: 0.749 to 0.786 s, since it declined more.
- Fewer header sources or a longer wait before asking for the header: no change.

## Home links

A chunk is hedged when 90% of its kind arrived some hops ago, at a second holder and without an announcement. That moved `home-links` from 0.81 to 0.77 s at the median.
The share of waits within 1.5 floors plus 0.2 s stayed near 80%. A quarter of the waits have cross traffic on the member's own link, which the floor does not count, and every member
has some senders behind a household's upload, each of which costs a hedge.
