# P748: Link probes caused a retransmission storm behind short queues

Fixed. It was a regression of 75ca0494, which no release has. A model tester found it on real processes and bisected it.

With a standby behind 15 Mbit/s and a queue of 100 kB, the first acknowledgement after a failover took up to 27 s. No data was lost.

## Cause

The loss of a link probe reduced no window, but the probe was still retransmitted. Retransmissions are not paced, so they overflowed the same queue again in each round trip. Two other changes of that commit probably added to it: small flights behind a short queue reduced no window, and a missing tail of any length was sent again at once. With only the probes' exemption removed, the drops were still about five times those of cf7e2472.

## Fix

All three [changes](../decisions/rough-links.md#what-was-undone) are undone, with their tests. The commit's threshold on the node's window stays: in the last two cases below, a build without it had 16,000 and 31,000 drops.

| Real processes behind `tbf`; dropped packets, one run each unless listed | cf7e2472 | With the bug | Fixed |
|---|---|---|---|
| The failover above | 53,000 | 275,000 to 1,080,000 | 71,000 |
| Its first acknowledgement | 7.2 s | 7.7, 16.9 and 27.4 s | 8.1 s |
| Members fall to 3 Mbit/s with a queue of 6 kB, 40 s | Not run; 88,000 in 20 s of a longer schedule | 1,196,000 | 187,000 |
| Members at 5 Mbit/s with 15 kB and a round trip of 30 ms, 44 s | 10,000 | 309,000 | 17,000 |
| Members fall from 25 to 3 Mbit/s with that queue and round trip, 48 s | Not run; 21,000 at 75ca0494's parent | 204,000 | 28,000 |

The fixed build ran on fewer cores than the others. In the last two rows, half of the traffic bypassed the shaper, so they compare builds but not the stated links.

## Cost

The simulated p99 on rough links rises from 0.996 to 1.020 s with seed 601, and from 1.000 to 1.057 s with seed 611 (five rounds before, four after).

## Test

`TestLinkProbesCauseNoRetransmissionStormBehindShortQueues` fails with the bug: 11,395 drops against 4,390, with a limit of about 7,500.
