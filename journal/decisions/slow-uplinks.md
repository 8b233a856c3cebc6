# Repairs where an uplink is the limit

The repairs of [stragglers.md](stragglers.md) and the seal made two scenarios slower. Figures are simulated with `kzg`, one run for each seed, so host load does not affect them.

## A publisher on a home link

`home-publisher`: 256 members, 2 hubs, scale 8, rates not configured, 5 rounds. The p99 was 3.74 s at 0c6ec55, and the target is 4 s.
The publisher's router dropped 2,600 packets a round, and first copies spent up to 1.2 s in retransmission.

| Each change by itself, seed 1 | p99 in seconds |
|---|---|
| None | 6.62 |
| Hubs never ask the publisher for a hedged chunk (my first suspect) | 6.51 |
| The publisher's control messages are charged against its uplink | 5.28 |
| Nobody pulls before the publisher can have sent one copy | 5.06 |
| No attestation request while the publisher seeds | 4.72 |

| Together | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| No early attestation request, and hubs do not pull early | 3.66 | 3.62 | 4.98 |
| The same, but members do not pull early either (rejected) | 3.69 | 5.43 | 4.85 |
| The first row, and a hub waits for a responsive head | 3.43 | 5.13 | 3.74 |
| Control messages are charged too, up to 0.2 s | 3.90 | 3.54 | 4.89 |
| **The same, up to 2 s** | 3.58 | 3.57 | 3.52 |

The higher bound also halves the drops. The pushes of certificates and checkpoints bypass the scheduler, and take longer than 0.2 s on this link.

## Members on home links

`home-links`, 128 members, scale 1, 5 rounds; the share within the target, seed 1. It was 72% at 0c6ec55.

| None | No predicted delay in a sample's expected time | A finished hub does not count as silent | No margin for the uplinks | No deviation in the tail | Samples at all connected custodians | **Hedges go to the head hub** |
|---|---|---|---|---|---|---|
| 53% | 46% | 55% | 56% | 58% | 61% | 76% |

Seed 2 went from 67% to 80%. A member reports its backlog when it answers a reservation, before it has any, so it looked as fast as the hub.
The rule applies only where the uplinks need longer than the downlinks. `asymmetric` (256 members, scale 1) stayed at 1.52 s and 1.19 bytes per useful byte, and `reference` (300 members) at 0.72 s and 1.13.
Link probes are 0.05 of both ratios in these first four rounds, and duplicates 0.04 and 0.005.
