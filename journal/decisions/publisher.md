Superseded by [publishing-machine](publishing-machine.md) for most of the design.

# Publisher: never two headers, always on time

## Problem

The publisher must never sign two headers for one round number, must not lose queued data, and must release at the time in the header, because confirmation latency is measured from it.
Encoding a round takes seconds with `kzg`, and the header covers the commitments, so the release time has to be chosen before the round is on disk.

## Decisions

The alternatives were rejected by reasoning and were not built.

- **A checkpoint before the commit.** The store alone could tell a restart the newest header, but not which queued bytes it covers, and a commit that reported an error may still turn up after a restart.
  The checkpoint holds the signed header with its range of the queue, so the same round can be encoded again. It costs two fsyncs a round, before the release and so off the acceptance path.
- **Spool a submission completely before packing it.** Packing during the upload would start sooner, but a reference needs consecutive full rounds, so one stalled client would stall every round.
- **Always wait for the network at start.** A disk restored from a backup cannot be told from an intact one.
- **A cutoff, not a full round at any cost.** Rows are taken only while an encoder is free, until the slot minus twice the recent row time and a commit budget. A slow machine makes smaller rounds, on time.
- **No encoding for a tenth of an interval after a release, and one core left free,** so that the next round does not compete with this round's dissemination. The gain was not measured.

## Measurements

The publisher and the disk store in one process, without a network, with `GOMAXPROCS=8`, on a 32-core AMD EPYC virtual machine at a load average of 45 to 71. One run each, random data, 48 rows a round.

| Scheme | Submission | Interval | Rounds | Release after the signed time | Peak resident |
|---|---|---|---|---|---|
| `kzg` | 18 MB | 12 s | 3, all full | 0.6, 1.7 and 5.6 ms | 81 MiB |
| `sha256` | 200 MB | 0.5 s | 33 | median 0.9 ms, worst 36 ms | 119 MiB |

The signed times were exactly one interval apart in both runs.

A test cuts the power before each of the 66 writes, syncs, renames and removals of a three-round workload, with and without torn writes, and restarts the publisher with no help from the network.
No run gave a second header or a gap, and every durable submission was published exactly once.

With real processes (`devnet` with 4 members and 1 full-custody node, `sha256`, a 1 s interval), the publisher was killed with SIGKILL four times during a 90 MB submission.
The submission took 15 consecutive rounds, the minimum. The client's retry got the reference, `fetch` returned the same bytes, and the full-custody node accepted every round.
