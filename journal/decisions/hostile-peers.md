# Hostile peers

`scenarios/hostile.toml` must give honest members a p99 of at most 2 s on released rounds, with no honest node banned.
It first measured 2.4 s with 110,000 queue drops on 48 processes, and its simulation at 600 members did not finish in 7 minutes.

## What made it slow

Simulated with the kzg cost model, forest, scale 8, seed 1, one run each. Each row includes those above it.

| Change | Members | p99 | Worst round | Queue drops |
|---|---|---|---|---|
| None | 100 | 2.17 s | 2.59 s | 608,802 |
| Limit the requested columns, ban at twice the limit | 100 | 1.96 s | 2.17 s | 62,289 |
| The same | 256 | 3.22 s | 3.56 s | 246,088 |
| The fixes from the review below, and redial backoff | 256 | 3.40 s | 3.97 s | 219,247 |
| Pace equivocation evidence | 256 | 2.56 s | 3.25 s | 69,669 |
| Discard old lateness, unless it rose again in this round | 256 | 1.77 s | 2.31 s | 63,699 |
| Discard old lateness once the round is healthy | 256 | 1.53 s | 1.77 s | 66,921 |

Unrelated commits landed between rows, among them the adaptive timeouts after the first row.

- **The limit counted requests, not work.** One 30-byte request names 8,192 columns. A flooder that spreads 1,000 requests a second over 100 peers
  stayed under 512 requests per peer for about a minute, and was then only disconnected. The limit now counts columns too. Exceeding it
  is proof, whatever the timing: a request finishes at the server before its client can know.
- **Banned nodes redialed every second.** Backoff after connections that end without a message cut handshakes from 66 to 26 per member and round.
- **The worst round was the one after the equivocation, and the flooders were not the cause.** Each node sent the two headers to all its peers at once.
  That, and the second variant's chunks, made replies late. The lateness estimate only halves per interval and delays repairs six-fold,
  so a stalled sample of the next round waited up to 4 s. The first attempt kept the estimate if it had peaked in the current round.
  That failed for a few members, because the running median left from the previous round sets a new peak at the first reply.
- **Rebuilders gathered a withheld round during the next one**, at urgent priority, and their own chunks took 0.5 s in transit. They now pause. This was not measured alone.

Pausing all reads during a round was considered and not built: it would delay honest clients, and the flood within the limits below does not need it.

## Results

| Run | p50 | p99 | Worst round | Host CPU in the rounds |
|---|---|---|---|---|
| Simulated, 600 members, scale 1, kzg (102 s of wall time) | 0.95 s | 1.34 s | 1.41 s | |
| Simulated, 256, scale 8; the flood starts at the first header | 1.02 s | 1.48 s | 1.63 s | |
| Simulated, 256, scale 8; the flood stays within the limits | 1.03 s | 1.54 s | 1.70 s | |
| 48 processes, scale 8, sha256 | 1.03 s | 1.31 s | 1.38 s | 58 to 100% |
| 128 processes, the same, `--member-threads 1` | 1.06 s | 1.64 s | 1.71 s | 39 to 92% |
| 256 processes, the same | 1.17 s | **3.37 s** | 4.31 s | 78 to 99% |

No run had a violation or banned an honest node. The last one misses the target, in the two released rounds in which the shared host
was at 98% or more; its other three were at 1.31 to 1.72 s. It has not been repeated on a quiet host.

The scenario's flooders start at launch, so many peers ban them before the first release. The second and third rows are
temporary edits of `behavior.flooder` that check this does not flatter the result. In the third, each flooder cancels and repeats one request for all of each peer's
stored columns every 2 s. That raised the p99 of honest clients' reads from 0.6 to 2.2 s, and is not punished.

## Review and fuzzing

`internal/protocol/hostile_test.go` has a test for each finding marked *, which fails on the code before the fix.

| Finding | Fix |
|---|---|
| A stalled reader that requests and cancels left the replies in the upload queue, uncharged and without bound | The queue drops canceled items as it grows; canceled reads delay the next |
| Header and directory replies had no flow control: 4 MiB per stalled reader, and a slow honest reader was disconnected | `Send.ReportsSent` |
| * Pings, subscriptions and chunk controls were answered at any rate, outside the upload scheduler | Package `ratelimit`. No honest peer used a quarter of its burst in six simulated scenarios of 128 members |
| * Any member could postpone repairs forever by repeating one chunk | Only a first copy, or one that was asked for, counts as progress |
| * A bad chunk that nobody asked for canceled the parent's, and a good copy behind it was dropped | Sources stay until verification; the good copy is kept |
| * Announcers could decline and announce again without end | One announcement per chunk |
| * Resubscribing repeated up to 3 MiB of padding | Counted per connection |
| * One full-custody record with a huge uplink made every node's upload budget zero | Capped at 8 times the median |
| Repeated entries made a reply exceed the wire limits | Replies have distinct entries |
| 32 members could fill the buffer for early messages | 2 KiB are reserved per peer |
| A round's peer state grew with reconnections while the publisher was down | Removed at disconnection |
| Fuzzing: a peer with a huge round trip held a download for minutes | The estimate is capped at 2 s |
| * Fuzzing: a node accepted the variant that the chain does not continue, and never learned the other | The search for the parent is repeated, and covers stored headers |

`FuzzMachine` plays every peer of one machine. It checks each action (valid messages, right chunks, no ban without cause, no sample before the header,
no acceptance without the data), then lets the peers turn honest and requires every round to be accepted. It found nothing more in 32,000 inputs.
It does not drive a publisher or gossipsub deliveries.

## Floods from non-members

`TestFloodsFromNonMembersLeaveConfirmationAndMemoryIntact` in `e2e` runs 192 clients against one member process on loopback: connections, requests,
future rounds, records and stalled readers. In one run, with 48 rows and sha256 on a shared host, 348 connections were admitted and 342 refused, and the clients sent 299,000 messages.
The network's slowest acceptance was 0.20 to 0.41 s, against 0.18 to 0.20 s before the flood. The member's peak resident memory rose from 33 to 144 MiB.

## Readers behind a congested uplink

Clients that read continuously were disconnected as stalled, which breaks promise 3. There were three causes.

- A connection that was blocked for 2 s while the read-ahead budget was exhausted was closed. Losses on the node's own uplink block it that long.
  The reader is now **suspended**: its unsent replies are discarded, and each request's cursor is rewound to the variant, column and row of the first of them.
  It is read again when its connection accepts data, after the same delay as for a canceled read.
- The 60 s timeout ran while a reply only waited for the upload scheduler. It now runs only while the connection is blocked.
- Below 1.45 Mbit/s one default chunk is longer than a router queue of 100 ms. Its retransmissions bypass the scheduler, which already fills the link,
  so some connections starved until the transport's 30 s idle timeout. Such a reply to a client is now charged **9/8** of its link time.

Simulated, 128 clients, 48 rows, a 100 ms queue, 16 other members, seeds 1 to 3. A client reads 8 columns in the first three rows and one in the others,
where live rounds of 48, 16, 8 and 0 rows also run. Cells have the clients disconnected before their last result, and the longest time until all had finished or been disconnected
(in steps of one round in the last four rows).

| Setting, link (Mbit/s) | Before | Suspension and the timeout | With 9/8 too (chosen) | With 10/8 instead |
|---|---|---|---|---|
| 25, 25 | 0; 36 s | 0; 36 s | 0; 36 s | 0; 36 s |
| 25, 10 | 22, 34, 39; 73 s | 0; 88 s | 0; 88 s | 0; 88 s |
| 25, 5 | 65, 109, 17; 156 s | 2, 0, 4; 175 s | **2, 0, 4**; 175 s | 2, 0, 4; 175 s |
| 2, 2 | 0; 60 s | 0; 60 s | 0; 60 s | 0; 60 s |
| 1, 1 | 3, 4, 0; 132 s | 0; 132 s | 0; 132 s | 0; 144 s |
| 0.5, 0.5 | 9, 8, 8; 252 s | 6, 6, 7; 252 s | 0; 252 s | 0; 288 s |
| 0.25, 0.25 | 43, 43, 44; 384 s | 38, 30, 38; 444 s | 0; 504 s | 0; 564 s |

Seeds 4 to 10, run after the factor was chosen, also had no disconnection outside the third row. The slowest read behind 20 and 127 paused clients
takes 0.6 and 4.9 s, as before. We expected suspension alone to be enough, but on the two slowest links it mostly changed who closed the connection.
A factor of 2 halves the throughput. A longer timeout in place of suspension was not built, because reads behind stalled clients would wait that much longer.

What remains:

- **With a setting of five times the link's rate, 0 to 4 of 128 clients are still disconnected** (23 of 1,280 in ten seeds). All but one accepted no chunk for 60 s;
  the transport closed the other. The scheduler trusts the setting, and a fix needs an estimate of the link's real rate.
- Replies to members are not charged the extra eighth. Many members reading from one slow node were not measured.
- A column that is pruned or damaged during a suspension ends with `expired` or `backfilling` after some of its chunks. Only `served` says that a column is complete.

## Clients that come and go

The flood test failed once on a busy machine, with 138 peers against a limit of 134. With six copies of it on six cores, it failed in 16 of 18 runs, with up to 186 peers.
The transport freed a connection's capacity at its close, while up to 256 KiB of its messages were still queued, so nothing bounded the closed connections.
Capacity is now freed when the node has consumed the disconnection. The unchanged test then passed 18 of 18 such runs. Discarding the queued messages
instead would lose the last replies of a peer that closes in order.

A review of all state that outlives a connection then found more:

| Finding | Change |
|---|---|
| A disconnected reader still counted toward the others' delay. At 200 clients a second, a read took 15.4 s (simulated). | Removed at the disconnection: 0.1 s |
| Its queued replies stayed in the upload rotation, outside the budget: 29 MB at 500 clients a second | The same |
| Dial state of members that had left the directory | Freed after its backoff |
| Gossipsub kept the ID of each invalid message for 768 s: 22 MB from 400 clients | Non-members' messages are dropped first |
| Gossipsub keeps about 100 bytes per identity | Left. Avoiding it means dropping whole RPCs, which would lose the subscriptions of a member that the registry does not list yet. |
| Reconnecting renews the control allowance: 50,000 pongs for 100 connections | Left. A pong is no larger than its ping, and peers take turns at the event loop. |
