# 2 and 8 MB/s with faults

This adds to [key-runs](../decisions/key-runs.md) and [peak-load](../decisions/peak-load.md). Each figure is from one run.

## Ten minutes on real processes

    colonnade devnet --dir DIR --members 20 --full 1 --blobs 0 --standby --round-interval 2s
    colonnade-load -manifest DIR/devnet.json -duration 600s -large-rate 0.23

This ran with `kzg` on loopback and ext4, on an otherwise idle 32-vCPU Zen 3, of which it used 9 cores. The leader was killed at 200 s and two members at 400 s, each for 10 s. The generator was unchanged.

| Workload | Offered and acknowledged | Acknowledgement, p50 / p99 / max |
|---|---|---|
| Single requests of 100 bytes | 600,000, or 1,000 a second | 1.57 / 2.72 / 5.59 s |
| Batches of 1,000 such entries | 6,000, or 10,000 entries a second | 1.81 / 3.28 / 5.06 s |
| Entries of 4 MB | 139 | 2.40 / 3.49 / 5.06 s |

That is 2.04 MB/s. The last acknowledgement came after 602.8 s, and all 6,600,139 entries were listed once and read back. No request failed, and no read timed out. The successor had at most 932 MB.

**A run on starved cores failed.** It shared 12 cores with simulations at load averages above 100, and by a mistake in its script the successor was killed too, instead of a second member. Its single requests had not ended after 13 minutes.
The generator keeps at most 4,000 open, so it falls below 1,000 a second once each takes 4 s. That also explains the earlier 791.

**The four read timeouts of that earlier run remain untraced.** Neither run here had one. Nor did three runs of 90 s with its layout (16 members, no hub) and both faults on 4 cores, which reached 790 to 963 single requests a second.

## 1,000 simulated members

These have `kzg`, scale 1 and no configured rates. The first two rows are from c9816240 with seed 979002, as is the last. The others are from about 27a3015f, with seed 979001.

| Scenario in `scenarios/throughput` | Wait, p50 / p99 / max | Violations |
|---|---|---|
| `2mb` | 0.508 / 0.545 / 0.58 s | 0 |
| `8mb`, one namespace | 0.869 / 0.895 / 0.92 s | 0 |
| `2mb-faults` | 0.499 / 1.850 / 2.6 s | 0 |
| `8mb-restarts` | 0.857 / 1.660 / 14.1 s | **8** |
| `8mb-failover` | 0.882 / 7.692 / 8.3 s | **907** |

**All those violations are storage deadlines, which the checker holds to the simulation's own interval:** 1 s for promise 5 and 2 s for promise 4. The promises allow 12 and 24 s. That rule was left as it was, so both scenarios exited with 1. The checker has since been corrected, and both exit with 0.

- In `8mb-restarts`, eight members lacked their columns 1.65 s after a release, just after the restarts. All members accepted those rounds within 2.5 s. The wait of 14.1 s is for the round in which the members returned, and was not traced.
- In `8mb-failover`, the publisher dies 300 ms after a release. That round and the next two take 5 to 8 s, and the following ones shrink to as few as 2 rows. With the promises' deadlines in a temporary build of the checker, the same run had no violation.
- In `2mb-faults`, the second and third round after the withheld one take 1.8 s for all members, who wait for samples. The cause was not traced.
