# Rebuilding stored rounds, and by stripe

Figures are from the simulator: 48 rows, `kzg` costs, `forest`, reference links, one seed, only
the 64 even columns released. `go test -v ./internal/protocol/rebuild` prints most of them.

## Who starts a stripe rebuild

The starting design had the chosen members decide for themselves and push the result. It was not
built, for two reasons. A rebuilder whose own columns arrived cannot know that others are missing,
least of all for an old round. And pushing means finding live custodians of 64 columns.

So the work is driven by demand: a custodian that failed to download a column asks the stripe's
rebuilder. That needs no new trigger for old rounds, and the reply is an ordinary download. If all
custodians asked, nearly all of 6,000 members would dial six rebuilders, so two per column are
chosen by rendezvous hashing, and the others download from those.

| Case | Members | All columns on their custodians | Stripes rebuilt |
|---|---|---|---|
| New round, no full-custody node | 64 | 7.5 s | 6 |
| New round, no full-custody node | 1,000 | 8.3 s | 12 |
| Old round, no full-custody node, from a cold start | 128 | 7.5 s | 6 |
| The same with a quarter of the members dead | 128 | 13.5 s | 10 |
| New round, one full-custody node | 64 | 1.8 s | 0 |
| New round, one full-custody node | 1,000 | 2.5 s | 0 |
| Old round, one full-custody node, from a cold start | 48 | 5.4 s | 0 |

In the new-round cases no member's backfill downloaded more than 1.3 MB, of a 6.4 MB half round.
Stripes beyond six are the work of substitutes.

## Each part by itself

| Part removed | Case | With it | Without it |
|---|---|---|---|
| Starting on a stalled round before its deadline | New round, no full-custody node | 7.5 s | 17.6 s |
| | A 25 Mbit/s publisher dies at the first acceptance (limit 12 s) | 4.6 s | 11.8 s |
| `ColumnsAvailable` announcements | Delivery of a round that had been failing for 3 minutes | 3.5 s | over 12 s |
| | New round, no full-custody node | 7.5 s | 7.5 s |

Announcements matter only once the backoff has grown. They go to the members that were refused
the column, so a healthy network sends none.

## What went wrong

At 1,000 members one run never completed. The lab's withholding publisher pushed 6.4 MB at once,
above the transport's limit, and lost its connection to the full-custody node. That was the lab's
fault, but what followed was ours: the node then fetched only 14 columns in 24 s, apparently
because its requests shared the publisher's lowest upload class with hundreds of members. A
full-custody node's requests for the two newest rounds now use the rebuild class. The lab was fixed
at the same time, so this change was not measured by itself.

## Dead rebuilders in a row

Sweep seed 998 once missed promise 5's 12 s by 0.27 s, and later passed by chance. A family of 120 schedules of its shape shows the
mechanism: 96 members, no full-custody node, 40% killed, 20% more partitioned, and the publisher killed 50 to 170 ms after a release, when
64 chunks of each stripe are out but not all 128. The members that need only those columns accept at 0.9 s. The other custodians wait 4.1 s for
backfill to start, 2.4 s for a download that dials dead custodians, and then **2 s for each dead rebuilder, one after another**.
With half of the members unreachable, three in a row for one of six stripes is likely.

Now the substitutes are dialed once the rebuilder's dial has taken 0.5 s, and one whose dial has taken 1 s is skipped. Dialing them at once was
rejected: in a large healthy network that would multiply the handshakes at the top-ranked members by eight.

| First acceptance to last custodian, in the schedules with an early acceptance and a rebuild | Before | After |
|---|---|---|
| Worst | 9.6 s | 8.0 s |
| Median | 8.1 s | 7.5 s |

The 6.5 s before the first request remain. They keep members from rebuilding what a slow publisher is about to send.

## Hedging a rebuilder

In sweep seeds 2675 and 3705 there is no full-custody node, the publisher fails during a release, and a tenth of the members stall. Each stalling rebuilder cost its timeout of 8 s,
so some custodians had their columns 14 to 18 s after the first acceptance, which breaks promise 5. A shorter timeout would abandon honest rebuilders on slow links, so a substitute is asked in addition.

| Simulated, that round's slowest acceptance | Seed 2675 | Seed 3705 |
|---|---|---|
| No hedge | 19.1 s | Not run |
| A hedge in the first attempt | 10.2 s | 20.9 s |
| In the first three attempts (kept) | No violation | 10.7 s |

The first attempt was not enough: if both chosen requesters of a column stall, another custodian first asks in a later attempt. The first version also let a substitute's refusal cancel the
slower rebuilder, which a review found. With the hedge in the first attempt, the p99 of `rebuild` moved by under 0.04 s (256 to 1,500 members), and `hostile` received 1.42 bytes per useful byte instead of 1.41.

**Its cost appeared only with 6,000 members.** In the simulated `hostile` at 6fddea8, the round after a selectively withheld one takes 2.65 s, against 1.66 s with the hedge disabled. That takes the p99
from 1.54 to 2.47 s, over the target of 2 s. Presumably rebuilders of the unrecoverable round are slow to refuse, and each substitute then gathers 63 chunks too; that was not traced. The hedge stays, because a promise goes before a target.
Not tried: no further hedges for a round once one of its rebuilders has reported too few chunks.
