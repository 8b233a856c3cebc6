# Dissemination

Unless a line says otherwise, figures here are from `colonnade-lab simulate` with `--scale 1` and `kzg` costs, one run each (the
simulator is deterministic), and list the p99 of consecutive rounds. The simulator's CPU costs were recalibrated upward part-way, which added about
0.02 s; a comparison within one table is always from one build. Current figures are in docs/performance.md.

## The problem and the roofline

A member needs 96 chunks of 16.8 KB. With 8% for packet headers and acknowledgments, one chunk occupies a 25 Mbit/s link for 5.8 ms.

| Stage | Limit | Simulated, 6,000 members |
|---|---|---|
| Header: publisher, hub, member | 2 one-way delays, about 0.06 s | 0.063 s |
| Publisher, one copy at 1 Gbit/s | 0.11 s, overlapped with the rest | |
| First chunk: 2 hops and one verification | about 0.08 s | 0.107 s |
| Hubs to relays: 48,000 chunks over 40 Gbit/s | 0.17 s, overlapped | |
| A member's downlink | 0.56 s | |
| A member's uplink: 40 leaf and about 36 sample chunks | 0.44 s, from about 0.15 s | |
| Last verification and fsync | about 0.006 s | 0.007 s |
| Sum along the critical path | about 0.65 s | p50 0.70 s |

So the downlink must be busy from the first chunk on, and there is no room for duplicates: each costs 5.8 ms.

## Options

**Trees by position in the directory.** Sorting a column's custodians and dealing them into cliques of six gives perfect balance with no
negotiation. Rejected without building it: one join shifts every later position, and the directory lists dead members too, so a negotiated
fallback is needed anyway.

**Trees inside a fixed mesh.** With 12 neighbors per column and one custodian in nine fed by a hub, a quarter of the members have no such
neighbor and sit a level deeper. Rejected on that arithmetic.

**Roles by hash, parents by subscription** (built). A hash makes each member a relay in one of a column's six trees. Parents admit children up to a budget.
A rank that does not depend on the directory prevents cycles.

**Announcements in the healthy case.** The link model announces every chunk to ten neighbors. That is about 500 packets each way per member, a third as many
as the data itself, and packets are what costs CPU. The forest sends none until a source fails: about 110 control messages per member and round.

The first build of the three designs, 1,000 members:

| Design | p99 | Received per useful byte |
|---|---|---|
| `forest` | 0.95, 0.85, 0.84 | 1.11 |
| `pull` (after the changes below) | 1.11, 1.03, 1.02, 1.05 | 1.16 |

`gossipsub` runs only on real processes; see [scale.md](../runs/scale.md).

## What each change gained

### The tail was packet loss, not slow senders

The guess was that the slowest of a member's 48 sample sources would set the tail, so the first tuning was of load balance. It changed little. The per-chunk
timelines showed chunks sent at 0.46 s arriving at 0.80 s: the member's own router queue had overflowed, and QUIC retransmitted after a timeout.
Each reservation carries a time before which the sample must not be sent, and these slots were too close together.

| Change, 1,000 members, 5 rounds | p99 of rounds 2 to 5 | Queue drops |
|---|---|---|
| No slots | 0.879, 0.881, 0.852, 0.847 | 8,469 |
| Slots from 30% to 90% of the download time (first build) | 0.850, 0.840, 0.833, 0.828 | 3,260 |
| Slots from 45% to 100% | 0.764, 0.751, 0.751, 0.752 | 108 |
| First build, no admission control at custodians | 0.848, 0.806, 0.808, 0.822 | 2,824 |
| First build, more samples at full-custody nodes | 0.825, 0.823, 0.819, 0.816 | 1,348 |
| First build, fewer samples at full-custody nodes | 0.791, 0.788, 0.774, 0.770 | 625 |
| First build, no hedging | 0.878, 0.914, 0.885, 0.883 | 3,476 |

Asking for the samples later made them arrive earlier. Slots are now exactly one chunk time apart. With the last at 0.95, 1.0 and 1.05 of the download time,
round 3 took 0.784, 0.747 and 0.734 s, with 848, 18 and 0 drops.

### Slow start in the first round

With few hubs, one connection from the publisher carries megabytes. Sending that much padding once, when the subscription is made, took the first
round from 0.966 to 0.752 s at 1,000 members.

### Large rounds collapsed

At 192 rows (256 members, scale 8) the pushes alone overflowed the downlink for a second. Control messages were lost with them, live peers timed out, and members
began to pull and dial on a full link: p99 5.97 and 8.69 s, 2.07 bytes per useful byte, 500,000 drops. Two changes, measured only together, gave 3.06 and 2.91 s, 1.17 and 37,000 (in three rounds):
slots for leaf pushes too, and a request window that shrinks by what planned sources are delivering.

### Without hubs everyone pulled from the publisher

After the hubs died, each member that could reach the publisher asked it, at the same priority as the tree roots. It sent 8.2 copies of each round, and
`thin-columns` stayed at 1.80, 1.73, 1.81 s (1,000 members). Three changes, measured together, gave 1.57, 1.06, 1.20 s and 3.1 copies: the publisher announces a
chunk to a few watchers at a time, serves tree roots first, and children blame a parent only if the rest of the round was on time. With no full-custody node at all,
the forest takes 0.90 s.

At 6,000 members `thin-columns` was still slow. Timelines showed chunks leaving the publisher a second late: four hubs each needed 3 MB per round on a connection that had left
slow start at a tenth of that, and Reno adds one packet per round trip.

| Change, each on top of the first row | Rounds 4, 5, 6 |
|---|---|
| None | 2.65, 1.75, 1.67 |
| A tree's member root gets the first copy, its hub the second | 2.06, 1.53, 1.46 |
| Fanout 8 instead of 5 among relays | 2.06, 1.63, 1.64 |
| Watch one full-custody node instead of two (not kept) | 2.42, 1.67, 1.69 |
| Hubs admit fewer relays (not kept: the healthy rounds went from 0.77 to 0.91) | 2.78, 1.69, 1.60 |
| Reopen a connection whose window must double, and twice the cover members | 1.94, 1.61, 1.68 |
| First two rows' changes and the last together (kept) | 2.05, 1.18, 1.18 |

The round after the failure still missed 1.5 s. Keeping members from dialing the remaining hubs ([scale.md](../runs/scale.md)) later took it to 1.29 s.

Giving the member root the first copy had a cost that only `home-publisher` showed: hubs had fewer than 64 chunks of a stripe after the first half, could not rebuild, and the p99 rose
to 4.3 to 5.3 s (300 members). The root now comes first only when most hubs are lost, which gives 3.5 s.

### How much of a hub goes to trees

The share was lowered from 0.55 to 0.45 for `thin-columns`, but then hubs reject some relays in healthy networks too. With the final design:

| Share | `reference`, 512 members, rounds 2 to 8 | `reference`, 6,000 | `thin-columns`, 6,000, rounds 3 and 4 |
|---|---|---|---|
| 0.45 | 0.81 to 0.84 | 0.823 | 2.11, 1.29 |
| 0.55 (kept) | 0.76 to 0.78 | 0.811 | 2.21, 1.35 |

With 0.55, `TestStartOnASlowLinkLeavesCapacityForClients` failed, so it was reverted at first. The cause was warm-up padding that a hub sized by its own uplink and sent to a 1 Mbit/s member.

### Small chunks overflowed the sender's own queue

At scale 8 the first round after a start took 1.09 s and later ones 0.84 s, on processes and in the simulator. The first guess was that sample slots were too close again, but with slots 8% wider the
round still took 1.03 s. A timeline showed one member with 106 retransmissions and drops on its *uplink*: the scheduler charged 8% for overhead, and a 2.3 KB chunk costs about 19%. The queue delayed
acknowledgments, and connections that had never seen a queue had too short a probe timeout.

| Charge per chunk, 256 members, scale 8 | First round's p99, three seeds |
|---|---|
| None | 1.04, 1.08, 1.01 |
| 100 bytes | 0.94, 0.96, 1.02 |
| 250 bytes (kept) | 0.86, 0.88, 0.86 |
| 400 bytes | 0.91, 0.91, 0.90 |

The last slot moved from 1.04 to 1.08 of the download time, which by itself took 512 members from 0.774 to 0.768 s.

### Less work on the hubs

A hub forwards to other full-custody nodes after its relays, so they get some chunks 0.6 s after the release, and samples reserved there were the slowest. The second column has 1.6 times the cost per packet and 1.75 times
that of `kzg`, which is about what the virtual machines showed.

| Change, each on top of the one before; 512 members | p50 / p99 | With slow CPUs |
|---|---|---|
| Tree share 0.55 | 0.729 / 0.772 | 0.880 / 0.954 |
| Verify when a peer needs the chunk; other batches use half of the cores | 0.723 / 0.758 | 0.876 / 0.944 |
| A further worker needs 3 due chunks for each running one | | 0.869 / 0.936 |
| Samples from the chunk's hub | 0.723 / 0.758 | 0.781 / 0.912 |
| Members planned for 5% more than their share | | 0.784 / 0.867 |
| Instead: 40% fewer samples at full-custody nodes (not kept: `asymmetric` needs them all) | 0.726 / 0.773 | 0.783 / 0.848 |

Together they took 1,500 members from 0.821 to 0.776 s, and cost `asymmetric` 0.03 s and `thin-columns` 0.08 s (400 members).

### The warm-up ended slow start

quic-go leaves slow start for good when the round trip rises by 4 to 16 ms. A hub's padding filled its uplink, its acknowledgments queued behind it, and the windows toward it froze at 100 to 250 KB.
It needs nodes that start together, as real ones in the lab do, and hubs with a slow link.

| 40 members that start within 20 ms | Seeds, of 8, with a p50 above 1.1 s |
|---|---|
| Padding at the link's rate | 5 |
| Paced between full-custody nodes, and members' after it | 3 |
| All padding paced (kept) | 0 |

Detecting a narrow window and reopening the connection was not built: a new connection resets both directions, and a busy CPU looks like a narrow window.

### One rebuilder for everyone

In `rebuild` with 2,500 members, the only full-custody node announced each rebuilt chunk to all its watchers, who all requested it there. Announcing to a few at a time, as the publisher does, took that
round from 3.77 to 2.51 s and halved the node's CPU time. With 256 members at scale 8 it costs 0.24 s (1.34 to 1.58 s). Holding back only the rebuilt columns was slower (3.04 against 2.36 s, with a later simulator).

### What did not help

Larger verification batches (40 and 100 ms of delay, 24 chunks) saved 0.002 core-seconds and no time. A chunk with waiting children is verified at once whatever the setting.

## A bug that a test found

The publisher queued both halves of a round at once, in two priority classes. When one hub's connection was slow, the second half to the other hub overtook it, so a column could
be complete before every stripe was recoverable. The second half now waits for the first, or for a timeout if a hub is dead.

## On real processes

The simulator does not model a host that is short of CPU, so these were found on virtual machines with 8 cores each (see [scale.md](../runs/scale.md)).

### Fixed timeouts made overload permanent

With 1,000 members on 128 cores (scale 8, `sha256`), the work of a round needed about 2 s of the hosts' CPU, but p50 was 10 s, with 5.8 bytes per useful byte and 45 violations.
Replies came later than the fixed timeout, so live peers became suspects; members then watched, pulled and dialed, which made replies later still.

| Change, one run each | p99 per round | Violations |
|---|---|---|
| Fixed timeouts | 37.3, 24.0, 11.3 | 45 |
| Timeouts wait while most replies are outstanding, and grow with the mean lateness; requests back off; dials in a round are bounded (one host's 62 members) | 4.66, 4.91, 1.67 | not checked |
| The median in place of the mean, remembered across rounds, and fewer dials when it is high (500 members on 72 cores) | 1.87, 1.21, 1.12 | 0 |

The mean was dropped because one paused peer's late reply would have lengthened every timeout.

### The median came too late

With 15 members per core (480 on 8 machines, scale 16), the first round took 9.6 s and the next 2.8 s. The simulator's model of shared machines reproduced it. The guess was hedging, but the delay rises *during* a round:
early replies are punctual, so the median stays low, later ones time out, and each false suspicion sends six more messages and releases five children.

| `simulate --members 480 --scale 16 --scheme sha256 --host-count 8 --host-cores 2 --tunnel-cpu 30us`, each change by itself | p99 of rounds 1 to 5 |
|---|---|
| None | 10.0, 2.5, 3.6, 7.9, 3.2 |
| No hedging | 8.9, 4.1, 3.4, 6.8, 4.4 |
| Hedging waits for a longer gap between chunks | 9.1, 2.1, 3.0, 7.3, 2.1 |
| No dials during a round | 10.0, 2.5, 3.6, 7.9, 3.2 |
| A reply timeout of 3 s (to find the cause) | 3.5, 2.3, 2.7, 2.4, 2.5 |
| Wait twice the round's third highest lateness | 4.6, 2.2, 2.9, 3.1, 2.9 |
| Three times (kept) | 3.4, 2.5, 2.9, 2.7, 2.7 |

Three slow peers can raise that figure, so it extends only the suspicion of a silent peer, and an overdue chunk is still hedged on time. `mass-failure`, `thin-columns` and `hostile` moved by 0.03 s or less (300 members).

### The first round was always slower

Three causes, found one after the other; their gains were not measured apart.

- quic-go widens its window only while half of it is in use, so the warm-up padding had to be doubled.
- A fallback parent was reviewed only in the 4 s after a round, so never before the first one.
- A relay kept its hub when a further full-custody node joined the directory and changed the assignment.

With 384 members at scale 8, the first round's p50 was then 0.88 s against 0.84 s for later ones. Before, with 128 members, it was 0.98 against 0.81 s.
