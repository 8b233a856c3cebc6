# One fetch engine

## Problem

Backfill, rebuilding, spot checks and the reader each chose sources, timed out and verified in their own way, and each had its own faults:
a stalling full-custody node delayed a revealed round by 40 s, gathering behind 4,000 withheld rounds took over 30 s, backfill
verified on one core, and 16 concurrent fetches got a client banned.

Unless stated otherwise, figures are from the simulator (virtual time, `kzg` costs, reference links, one seed).

## Structure

A query obtains one reply from any of several tiers of sources, and owns dialing, the window and hedging. A request runs one query per column, verifies, and
substitutes or rebuilds. Range requests over several rounds were dropped: one message per column costs 75 bytes, and made stripe rebuilds, spot checks and header reads the same thing.
`rounds` holds the only verdict, so backfill can add a sample to a round that dissemination is still working on.

It is less of a reduction than planned. `download`, `backfill`, `rebuild` and the reader had 5,765 lines and 117 constants. Their replacements, with the verdict and batch code of the live path
(210 lines), range reads and the queries below, have about 5,600 and 77. The live path still negotiates its own chunks, because a holder may not have them yet.

## Waiting instead of retrying

A failing round used to be retried in passes over all failing rounds. Now a node sends each peer one bit per missing round and column that the peer may hold, and the peer answers
with one bit per round, then announces later commits. Each announcer has its own queue, so one that lies occupies one task.
Digests of pages were considered and not built: samples and temporary custodians would make them differ all the time.

| Case | Before | After |
|---|---|---|
| A stalling member with 128 groups, data revealed at 48 s: p99 of that round | 88.7 s | 51.7 s |
| Gathering behind 4,000 withheld rounds | over 30 s | 6.6 s; 2.3 s once queries that only await a dead node's dial leave the queue |
| An old round from one full-custody node to 48 members | 5.4 s | 1.8 s |
| Backfill on 8 cores and 1 Gbit/s | 126 Mbit/s on processes | 800 Mbit/s |
| A new round by stripe, 64 members | 7.5 s, 6 stripes | 8.6 to 9.2 s, 12 stripes |

The last row got worse. A rebuilder no longer asks itself, so its substitute works too, and attempts are 1.5 s apart.

Two faults of the first version: several members that repeated false announcements kept every column from counting as scarce, so a node with 64 columns
never rebuilt; and stalled requests left the window entirely, so a 0.5 Mbit/s link had 23 sources at once.

## The live path's ranking

128 members of which a fifth are hostile, scale 8, p99 of the second round after a selectively withheld one, seeds 2 to 4:

| The engine's measured delay of a source counts in | p99 |
|---|---|
| Nothing | 1.49, 1.43, 1.49 s |
| Rank and timeout | 1.75, 2.04, 2.00 s |
| Rank only (kept) | 1.54, 1.51, 1.56 s |
| For comparison: no round withheld | 1.30, 1.45, 1.43 s |

A known staller got a longer timeout. Sharing the rank gained nothing measurable. Recording live timeouts as stalls cost about 0.15 s in healthy rounds and was removed.
The remaining tenth was not traced; members receive 1.2 to 1.7 chunks of other columns per round instead of 0.03, so a withheld round probably starts temporary custody.

## A new client's window

Payload share of the downlink for one round, from the first dial; 64 members and 2 full-custody nodes, means of 12
(`go test ./internal/protocol/fetch -run '^$' -bench NewClient`). Payload can be at most 90% of the link, and four round trips precede the first cell.

| Change | 25 Mbit/s | 100 Mbit/s |
|---|---|---|
| None: 60 ms of queue | 78.5% | 41.2% |
| A gain of 2 while no queue shows | 71.8% | 38.5% |
| A gain of 4 | 63.5% | 34.1% |
| Dial members even if a full-custody node is connected (80 ms) | 80.1% | 45.6% |
| Count a new connection's slow start as one more round trip (kept) | 79.9% | 48.3% |

A faster ramp overflows the router's queue, and one lost packet stalls a whole column. Real nodes in one process behind emulated links
(`-bench ShapedReads`, `kzg`, means of 3, load average 60 on 32 cores) gave 80.6% and 52.8%, against the earlier 76% and 38%, and 85.4% for a second fetch.
The targets of 85% and 60% are missed. Requesting columns before the header arrives would save one round trip, and was not tried.
A client on 1 Mbit/s still starts as if it had 25: in simulation it reaches 55% and downloads 1.2 times the data.

A full-custody node on loopback serves 100 MB from its own store at 270 to 345 MB per core-second (three runs, `sha256`; that path checks only checksums).

## Backfill before the link is measured

A member that joined on 3 Mbit/s backfilled at the assumed 25, which also drowned its probes. Starting at 1 Mbit/s took the p99 of its first round from 5.7 s to 1.8 s (`custody-change`, 128 members).
The window of paced requests, from 0.8 to 3 times the downlink, changed neither throughput (91%) nor latency.

## Readers of a slow node

124 clients of a node with 250 kbit/s, and 128 of one with an unmeasured 5 Mbit/s, were disconnected because QUIC backed off on some of the many connections. Seeds in which both tests pass:

| Mechanism | Seeds |
|---|---|
| Chunks of at most 50 ms of the uplink | 0 of 5 |
| Reading ahead at most 5 s of the uplink, so that readers take turns | 5 of 8 |
| Both | 6 of 8 |
| Both, with 1 s | 5 of 5, but stalled readers hold up others for longer, so it is used only while the rate is a guess |
| That without the extra charge for retransmissions | 3 of 5 |
