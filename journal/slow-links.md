# Serving on a slow link

    colonnade-lab run scenarios/combined-faults.toml --scale 24

In this run a member with 24 groups on 1.04 Mbit/s restarted with an old disk. Of the next eight peer reads, two timed out
and three lost their connection, which breaks promise 3. At that rate the router's queue holds 10 packets.

## Causes

We logged each node's link counters and frame bytes twice a second, in a copy of the scenario with a shorter end. The
host was shared and near 100% CPU in most runs, so the counts below show the mechanism and are not benchmarks.

1. **The node's own dials and downloads.** It had 9 to 22 dials in progress while backfill was paced to 93% of the
   downlink. For 5 s the downlink dropped 150 to 300 packets a second, more than it delivered. QUIC doubles its
   retransmission timeout after each loss and gives a handshake up after 5 s of silence, so a few losses fail a read.
2. **Its peers' dials.** With the first cause fixed, another restarted member failed a read. Its peers had all got a
   stateless reset at the same announcement, and all redialed 1 s later. For 2 s the downlink was full, carried
   almost no frames, and dropped 76 to 238 packets a second. The receiver cannot pace first packets.

The uplink scheduler was a third risk, found by reading: clients shared one message in 32 with every member's backfill,
and a 15-byte refusal cost a whole turn.

## Changes

- Handshakes have a token bucket at half of the slower link direction. Components that dial many peers check it, and
  backfill leaves half of a burst to the overlay. A queue inside `Connect` was rejected, because backfill's dials would have
  stood before those for the next round.
- The download pacer is also charged for handshakes and for chunks that it did not request, up to four times its own
  bytes, so that a flood cannot stop it.
- Each peer delays its redial by its own offset in the time that the target's advertised uplink needs for all of
  them: up to 6 s here, and 0.6 s on a reference link. In the next logged run the same restart dropped no packet.
- Clients and backfill have separate shares of the uplink, counted in bytes.

| Simulated start of 24 groups on 1 Mbit/s (`TestStartOnASlowLinkLeavesCapacityForClients`) | Before | With the dial budget and pacing |
|---|---|---|
| Longest of 12 connections and reads | 5.2 s | 0.7 s |
| Downlink drops | 4,501 | 548 |

| `simulate --members 600 --scale 1`: p50, p99, worst round's p99 | Before | After |
|---|---|---|
| `mass-failure` | 0.731, 0.823, 0.855 s | 0.731, 0.827, 0.860 s |
| `thin-columns` | 0.824, 1.513, 1.566 s | 0.872, 1.411, 1.540 s |

`thin-columns` is sensitive to the order of connections at the start: over 16 seeds the first round's p50 ranged from 0.75 to
0.89 s. In a slow seed that we traced, one hub got its chunks late from the publisher. The mean over those seeds was 0.78 s with
and without the publisher's sample (below), the change that moved individual seeds.

The command at the top then had no violation (host CPU peak 88%, 11,743 queue drops), and that member's longest
peer read after its restart took 1.3 s.

**Not solved at 0.52 Mbit/s.** With `--scale 48`, where the queue holds 5 packets, six peer reads of the same member still
timed out or lost their connection, and one of three simulated seeds had one unreachable read. The cause is not established.
The pacer does not react to loss, and a reply that it has requested may be retransmitted for seconds.

## Also found

- **A wrong pin.** A node with an old disk stored a header before it had recovered its advertisement, and later accepted that
  round with 16 columns instead of 24. Headers now wait for the recovery.
- **`unknown_round` for a released round.** The horizon was computed from the later variant of an equivocated round.
- **A tree without a root.** A dead root counted against the publisher's fanout until its connection closed.
- **A wrong verdict of the lab.** A client began a dial during a partition and sent its last packet before the partition healed. A
  read issued after the heal joined that dial and was recorded as unreachable, in two runs. Such a read now dials once more, within the same
  10 s. The read that starts a dial still reports its failure.

## A publisher with an old disk

It could sign a number twice after hearing for 1.5 to 10 s only from members that also lacked its newest round. The clock
helps only one way: within an interval of the newest known header no later one can exist, but after that a stopped publisher
and a lost round look the same. In that case it now needs replies from half of a random sample of the directory. The sample is
drawn without regard to reachability, so 16 members on the small side of a partition no longer suffice. A new network passes
at once, because its directory lists only members that have started.

This narrows the gap and does not close it. A partition cannot be told from the failure of the other side, so a fixed quorum would
stop a network that has lost most of its members for good. The required share therefore fell to zero over 25 intervals, until the change in [safety-gaps.md](safety-gaps.md).

## A wiped node that reaches nobody

It reports its configured count in `/v1/node`, flagged `is_custody_provisional`. No rule closes this. The higher count exists
only at its peers, and the node looks to itself like a new member. Refusing `/v1/node` or omitting the columns until a peer
answers would hide the status of every isolated new member, which is when its operator needs it. Reporting more
columns would be false. The lower count has no effect outside that reply: the node signs no record, stores no header, and
answers `backfilling` for every column.
