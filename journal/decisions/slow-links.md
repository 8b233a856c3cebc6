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

With `--scale 48`, where the queue holds 5 packets, six peer reads of the same member still timed out or lost their connection.

## At 0.52 Mbit/s, and after a pause

This time we logged every packet at the emulator (time, ports, QUIC packet type, size, dropped or not), and every message,
dial and close in the transport. Real runs had 64 members and a shared host whose CPU peaked at 81 to 99%.
The unchanged code passed `combined-faults --scale 48` twice, but a read took 9.4 s in the traced run, so we counted slow reads instead of violations.
MTU probes are off and acknowledgments are small. Neither mattered.

1. **Congestion collapse from many sources.** The restarted member's downlink was offered up to three times its rate, and was full for 12 s.
   quic-go keeps two packets in flight and sends two per probe timeout, whatever is lost, and a simulated member had up to 28
   sources. Each download timeout refunded its link time and added a source. Now each source counts for up to four packets against 200 ms of the
   downlink, and only a refusal is refunded. We chose this fixed bound over a loss signal because it does not bind at 25 Mbit/s and needs no new event.
2. **Handshakes.** With ML-KEM each first flight is two packets, and both must arrive. A client that dials ten members a
   second also overloaded its own link. Dials now offer only X25519.
3. **A probe timeout as long as the pause.** A client's request was dropped 2.6 s after a pause ended, and QUIC did not
   retransmit it for 7 s, until the next request. Unacknowledged keep-alives had doubled the timeout, and an acknowledgment from after a
   pause inflates the round-trip estimate too. Neither can be configured, so sessions send their own probes. That took four versions.
   The first looked only at the estimate, and missed the backoff. The second also probed a silent peer, and missed a lost hello. The third
   stopped at any packet, although only an acknowledgment ends the backoff. `LatestRTT` is the public sign of one.
4. **Expired dials.** A resumed node answered every Initial in its socket with a handshake, and retransmitted it for 5 s to
   dialers that had given up. Its uplink dropped 160 handshake packets in half a second. It now answers with a Retry for 0.5 s after a pause.
5. **Three rounds at once.** After a partition a member pulled three rounds, each with its own window, and was sent 88 chunks
   in 6 s, for about 48 needed. Its peers' redials, which the round had postponed, came at twice the budget.
6. **Warm-up padding** was sized by the hub's uplink. It sent 80 KB to a member on 1 Mbit/s, which is why a higher `hubTreeShare` failed
   `TestStartOnASlowLinkLeavesCapacityForClients`. The longest read there fell from 3.4 s to 2.5 s with change 1, and to 1.2 s with this one.

| `run scenarios/combined-faults.toml --scale 48`, about 4,800 peer reads of members that were up | Over 2 s | Longest | Queue drops |
|---|---|---|---|
| Before | 92 | 9.4 s | 21,586 |
| Change 1 | 82 | **timeout**, on the client's own link | 18,040 |
| And 2 | 27 | 8.6 s | 14,240 |
| And 4, 6 and the first probes | 31 | 7.1 s | 14,537 |
| Second probes, two runs | 37, 26 | **timeout**, 6.1 s | 15,126, 14,721 |
| Third probes and 5, two runs | 21, 16 | 5.7 s, 8.8 s | 10,450, 9,290 |
| Final, three runs | 18, 15, 14 | 3.8 s, 6.7 s, 4.1 s | 9,857, 9,826, 10,160 |
| Final at `--scale 24`, three runs | 3, 1, 5 | 2.2 s, 2.7 s, 3.2 s | 5,461, 4,804, 5,007 |

Later rows also include unrelated changes to dissemination. For cause 5 we compared changes in the simulator, on the same scenario
with one-packet first flights, over 12 seeds:

| Change | Reads over 2 s after a heal | Mean p99 of acceptance | Queue drops per run |
|---|---|---|---|
| None | 52 | 5.30 s | 12,612 |
| A request's margin is at least 64 KiB of the downlink | 47 | 5.06 s | 11,065 |
| Redials spread twice as far | 46 | 4.85 s | 11,021 |
| One request window for all rounds | 34 | 4.68 s | 10,567 |
| A failed dial is charged twice (not kept) | 54 | 5.20 s | 11,415 |
| The first three | 16 | 3.52 s | 8,578 |
| **The same, but the newest round never yields its window** | 15 | 3.30 s | 8,549 |

With the two-packet flights that the simulator still models, the margin alone had unreachable reads in two of six seeds, against none without it.

`scenarios/pauses.toml` repeats the soak's pause 64 times under 42 reads a second. It did not reproduce the soak's unreachable read, so
that cause is not proven, though causes 3 and 4 occur at that moment. Its longest read fell from 5.5 s to 1.5 s, and its queue drops from 20,557 to 4,312.
A first version, with 8 clients that kept their connections, had no read over 1 s.

At scale 1 with 300 simulated members, `reference` and `asymmetric` did not change, and `custody-change` stayed within the
spread of four seeds. `TestBackfillUsesTheSpareDownlink` measured 87.3% before and 90.5% after.

**Left.** For several seconds after a partition heals, a member on 0.52 Mbit/s is still offered more than its downlink carries, and its
slowest read has a margin of 3 s. The simulator models neither the probes nor the Retry.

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

## The soak's failure was a restart

A second hour at b354381 had one unreachable read again, 0.4 s after a member came back from a power loss. `scenarios/power-losses.toml` repeats that moment about 90 times under 64 reads a second.
Of about 600 reads in the 8 s after a start, 37 took over 2 s at b354381 (the longest 6.0 s), and 4 after the changes above (the longest 2.2 s). Neither run failed a read, so this shows the margin and not the cause.

## A wiped member at 0.5 Mbit/s

The read timeouts after a restart came from members that had lost their stored rates with their disks. They assumed 25 Mbit/s while they had 24 columns to backfill and serve.
Peers still have such a member's record, so it now continues from the rates in that. Method: `simulate scenarios/combined-faults.toml --scale 48`, seeds from 1.

| Code | Seeds that violate promise 3 |
|---|---|
| Before | 4 of 6 |
| Failed probes lower the assumed uplink | 2 of 8 |
| The rates are also restored from the record | 0 of 12 |

The slowest answer of a wiped member then took 6.5 s. The remaining timeouts overlap an outage, or start within 3 s of a change of address.
