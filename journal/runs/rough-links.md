# Where the time goes on rough links

All figures are from `colonnade-lab simulate` with 600 members, 4 hubs, scale 1, `kzg` and seed 601, one run each, and rates that are not configured.
The rough links have 25 Mbit/s, 0.5% loss in each direction, router queues of 25 ms, 10 ms of jitter, and 14% of the members behind symmetric NAT. [The decision](../decisions/rough-links.md) has the attempts.

**The limit is 0.64 s** on clean links. Jitter adds about 0.02 s. A member's 16 columns take 1,200 packets, so nearly every member loses one of its last 150 ms, and a retransmission adds a round trip of up to 0.14 s. Without redundancy the limit is therefore about 0.80 s.

## At cf7e2472

Four rounds. Drops and duplicates are per member and round. Idle is the time without a chunk on the downlink, for the waits near the p99.

| Links | p50 | p99 | Idle | Downlink drops | Uplink drops | Duplicate chunks | Uplink estimate, p50 |
|---|---|---|---|---|---|---|---|
| **All impairments** | 0.894 | 1.179 | 0.42 | 63 | 16 | 10.1 | -12% |
| Without loss | 0.843 | 0.984 | 0.28 | 63 | 10 | 7.1 | -10% |
| Without jitter | 0.840 | 1.055 | 0.31 | 70 | 34 | 10.2 | -5% |
| Without NAT | 0.861 | 1.016 | 0.30 | 66 | 10 | 8.5 | -12% |
| With queues of 100 ms | 0.782 | 0.922 | 0.25 | 0 | 0 | 4.5 | -5% |
| Only the short queues | 0.789 | 0.959 | 0.24 | 67 | 32 | 9.6 | -2% |
| Only loss | 0.737 | 0.821 | 0.15 | 0 | 0 | 5.0 | -4% |
| Only jitter | 0.689 | 0.726 | 0.07 | 0 | 0 | 0.2 | -3% |
| Only NAT | 0.672 | 0.726 | 0.08 | 0 | 0 | 0.3 | -1% |

| All impairments, seconds after the release | Half | 90% | 99% | Last |
|---|---|---|---|---|
| Header | 0.062 | 0.080 | 0.090 | 0.116 |
| First chunk | 0.104 | 0.139 | 0.168 | 0.231 |
| Last custody chunk | 0.736 | 0.910 | 1.033 | 1.137 |
| Last sample | 0.882 | 1.057 | 1.172 | 1.309 |
| Seal | 0.825 | 1.013 | 1.036 | 1.051 |
| **Accepted** | **0.894** | **1.067** | **1.179** | **1.316** |

The median wait has 0.095 s until the first byte, 0.549 s of needed chunks, 0.038 s of duplicates, 0.196 s of an idle downlink, and 0.016 s for the seal, the receipts, verification and the fsync.

A build that counts each dropped packet by its time and content gave, per member and round:

| From the release, ms | 0 to 150 | to 300 | to 450 | to 600 | to 750 | Later |
|---|---|---|---|---|---|---|
| Downlink: chunks | 0 | 14.4 | 14.8 | 20.1 | 10.5 | 0.6 |
| Downlink: control messages | 0 | 0.3 | 0.4 | 0.5 | 0.3 | 0 |
| Uplink: chunks | 0 | 0.1 | 0.2 | 0.3 | 0.1 | 0.5 |
| Uplink: link probes | 0.1 | 0.1 | 0 | 0 | 0 | 14.6 |

- **Downlinks drop chunks throughout the round.** The slots fill them to 96%, and the queue holds four chunks from independent senders. Uplinks drop only the bursts of probes, between rounds.
- **The last members waited for hubs.** In the second round, whose p99 is 1.25 s, chunks took 0.3 to 0.9 s from a hub to a member. The hubs had taken their receivers' losses for an overflow of their own uplinks, and closed the window that all lossy peers share. With all windows disabled, the p99 is 0.99 s.
- **The rest is recovery.** A drop-tail queue cuts off the end of a burst. The sender then sent a ping, and the data only after its acknowledgment, which makes two round trips.

`home-links` at the same size has a p99 of 1.925 s over ten rounds, and 90.6% of the waits within 1.5 floors and 0.2 s. That share is 97.2% on links that are otherwise idle, and 73.2% on those with cross traffic, which are 27% of the waits.
ADSL is 4% of the members, with a floor of 1.09 s and a median of 1.43 s, so its slowest quarter alone would put the p99 above 1.5 s.

## After the changes

These figures include three changes that [were undone](../decisions/rough-links.md#what-was-undone). Without them, four rounds on the rough links have a p50 of 0.871 s and a p99 of 1.020 s with seed 601, and 0.895 s and 1.057 s with seed 611.

"Before" is cf7e2472 for seed 601. For the new seeds it is 45b714c6 without these changes.

| Seed | Rough links: p50; p99 before | After | `home-links`: p99; share before | After |
|---|---|---|---|---|
| 601 (`home-links` with ten rounds) | 0.894; 1.179 | 0.848; 0.996 | 1.925; 90.6% | 1.894; 91.4% |
| 611 (five rounds) | 0.892; 1.071 | 0.871; 1.000 | 2.035; 91.3% | 1.885; 91.5% |
| 612 (five rounds) | 0.895; 1.057 | 0.883; 1.024 | 1.883; 91.2% | 1.755; 92.0% |

| Rough links, seed 601, seconds after the release | Half | 90% | 99% | Last |
|---|---|---|---|---|
| Header | 0.062 | 0.080 | 0.091 | 0.096 |
| First chunk | 0.101 | 0.130 | 0.150 | 0.159 |
| Last custody chunk | 0.653 | 0.770 | 0.851 | 0.954 |
| Last sample | 0.833 | 0.901 | 0.989 | 1.153 |
| Seal | 0.796 | 0.830 | 0.854 | 0.877 |
| **Accepted** | **0.848** | **0.910** | **0.996** | **1.160** |

The downlink is idle for 0.15 s of the median wait, and for 0.29 s near the p99. The last members wait for one sample that was lost twice. **The drops did not fall:** downlinks drop 69 to 85 packets per member and round, against 63 to 73.

With seed 611, the p99 of `reference` (1,000 members) went from 0.696 to 0.695 s, that of `throughput/8mb` (400) from 0.889 to 0.888, and that of `throughput/2mb` (400) stayed at 0.548.
