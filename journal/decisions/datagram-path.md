# Datagrams for live rounds

## Problem

A member exchanges two or three chunks a round with each of dozens of peers. Over QUIC each of those connections has its own slow
start, pacer and goroutines, and acknowledges every second packet. A lost packet also blocks the control messages behind it.

## Options

| Option | Result |
|---|---|
| Tune QUIC | quic-go 0.67 has no setting for the initial window, the pacer's burst or the acknowledgment rate. Both sides of each comparison below have the same processor count and read interval. Its experimental Prague controller needs ECN and was not tried. |
| QUIC DATAGRAM frames | Not built. They pass the same window, pacer and goroutines. |
| **Own datagrams on the same socket** | Chosen. `internal/datagram` has no I/O, so the node and the simulator run the same code. |

d489543 is the last commit with QUIC as the default. `COLONNADE_LIVE_TRANSPORT=quic` still selects it, but the padding that opened
its windows before a round has since been removed.

## Comparison

The rule was to switch for 25% of CPU or 10% of the p99, with no loss elsewhere. **The datagram path passes on the p99 under loss and
beside a TCP download, not on CPU, and it loses 4% to 8% on `hostile`.** It is the default in spite of that loss.

Real processes, 64 members, three runs ([member-cpu.md](member-cpu.md#second-pass)):

| | QUIC | Datagrams |
|---|---|---|
| Core-seconds per round | 0.281 to 0.327 | 0.244 to 0.254 |
| p99 | 0.83 to 1.11 s | 0.78 to 0.91 s |
| Bytes per useful byte | 1.09 to 1.11 | 1.07 to 1.08 |

Simulated p99 in seconds, `kzg`, rates not configured, 128 members and seeds 1 to 3 unless stated. The protocol changed between the commits.

| Scenario | Commit | QUIC | Datagrams |
|---|---|---|---|
| `reference`, scale 1, 256 members, seed 1 | 9c1880d | 0.777 | 0.755 |
| `reference`, scale 1 | 4af177e | 0.97, 0.83, 1.55 | 0.76, 0.81, 0.78 |
| With 0.5% loss in each direction of members' links | 4af177e | 1.24, 1.40, 1.25 | 0.93, 0.95, 0.94 |
| With a TCP download for 10 s in every 40 | 4af177e | 2.42, 2.80, 2.56 | 2.12, 2.41, 1.96 |
| With such an upload | 4af177e | 1.69, 1.79, 1.61 | 1.78, 1.88, 1.71 |
| | 7f849d8 | 1.77, 1.78, 1.76 | 1.63, 1.80, 1.84 |
| `home-links`, scale 1 | 4af177e | 2.32, 2.24, 2.76 | 2.30, 2.24, 2.35 |
| `asymmetric`, scale 1 | 4af177e | 2.70, 2.25, 2.38 | 1.85, 2.72, 1.96 |
| `asymmetric`, scale 8 | 4af177e | 9.4, 10.3, 9.5 | 10.5, 11.5, 9.1 |
| | 7f849d8 | 8.1, 8.5, 9.2 | 7.8, 7.8, 8.1 |
| `hostile`, scale 8 | 4af177e | 1.58, 1.62, 1.73 | 1.83, 1.66, 1.84 |
| | 7f849d8 | 1.36, 1.42, 1.44 | 1.42, 1.54, 1.55 |

In `hostile`, chunks spend the same time in transit on both. But with datagrams the publisher measures its uplink about 40% too low, and
with QUIC within 20%. Spreading uplink probes over more peers gave 1.50, 1.54, 1.56 against 1.37, 1.57, 1.76, so the cause is not settled.
The TCP flow's own throughput was not measured. Beside the download, the router dropped 11% to 29% more of the node's packets with datagrams.

`BenchmarkFanOut/loopback -cpu 4` sent 1,683 Mbit/s against 954, and `BenchmarkRound/tbf/paced -cpu 1` took 134 ms of CPU against 192, in one run at load average 280.

## Design, and what failed

- **No slow start.** Traffic to a peer lasts a few round trips, and the protocol already paces it. Windows start open, shrink
  on heavy loss and grow back with time.
- **The first reduction** set the window to the delivered part of one chunk, so 7 lost packets took two round trips to repair.
  One flight now at most halves a small window.
- **The node's window** must not be one that a few hostile peers can close. It first required losses at half of a flight's peers, but a drop-tail
  queue drops whole bursts of a few. With 60 unpaced peers behind 10 Mbit/s, 27% of the packets were lost. Counting lossy peers
  over 4 s gave 12%, and counting the previous period too 6%. Keeping the verdict while reductions continue gave 1.7%.
- **Tail losses.** The last packet of a burst asks for the acknowledgment, so the receiver can report after 8 ms that it is missing.
  Resending at once on such reports and on timeouts wasted 15 KB of a member's first round on uplinks of 0.6 Mbit/s. The p99 of `asymmetric`, with
  configured rates, was 3.66 s against QUIC's 2.79. The node now stops doing so when most such packets prove not lost, and adds its peers' median queueing
  delay to timeouts. Together they gave 2 KB and 2.61 s. In the same period the p99 at 0.5% loss rose from 0.87 to 0.91 s.
- **Packing two bulk messages into one packet** saved a sixth of a packet per chunk, and distorted the spacing of link probes. It was removed.
- **MTU probes carry data,** so they cost nothing on a path that passes them.
- **Fallback** keeps each message's sequence number on the stream, so neither direction of the switch loses, repeats or reorders one.
  It needs proof that the stream is alive, or a paused peer's messages would wait in QUIC's backoff.
- **Forward error correction** was not built. One parity packet per chunk costs 8% of the bytes, or 45 ms.

[live-path-review.md](../runs/live-path-review.md) has the faults that a review found in this code.
