Superseded by [checkpoint-format-2](checkpoint-format-2.md) for mixed versions.

# Seals

**Problem.** A member that was cut off with the publisher for 4.5 s accepted a round that was then lost, on real processes. In a simulation, 140 voters of 600 members certified a round, died, and left no column.
Samples prove a release and a certificate proves 2% of 6,000 members, so neither implies promise 5. The seal has to add that evidence without delaying a healthy round.

Figures are simulated with `kzg` and seed 1, once each, unless stated otherwise. Virtual time does not depend on the host's load. Each attestation costs 70 µs at every hop; signing and the one check of a seal are not charged.
"Without the wait" is the same program with the seal removed from the verdict's condition.

## Cost

`reference`, 6,000 members at 25 Mbit/s, 40 hubs, `--configure-rates`, 3 rounds. "After" also includes checkpoints, and had the 60 ms delay that is rejected below.

| | p99 before | p99 after | Publisher's core-seconds per round | Its connections |
|---|---|---|---|---|
| Scale 1, 8-core publisher | 0.736 s | 0.737 s | 4.40 to 4.87 | 300, unchanged |
| Scale 8, 4-core publisher | 0.804 s | 0.801 s | 0.75 to 1.22 | 297, unchanged |

A member receives 2.0 seals per round, 239 bytes. Only hubs push seals to their header subscribers; flooding them exactly like headers would give five copies.
With unconfigured rates at scale 1, rounds 2 and 3 had 0.751 and 0.737 s before, and 0.751 and 0.743 s after. Round 1 took 1.4 s in both.

The seal is free only while samples outlast custody by two hops. At their default sizes, without and with the wait:

| Scenario | p99 in seconds |
|---|---|
| `fast-links` | **0.390, 0.449.** Custody is stored at 0.32 s and samples end at 0.35 s, so the two hops show. Not solved. |
| `mass-failure`; `thin-columns`; `thin-columns-rebuild` | 0.94, 0.90; 1.60, 1.64; 2.53, 2.49 |
| `hostile`; `home-publisher`; `asymmetric` | 1.26, 1.31; 5.62, 5.61; 6.87, 7.32 |
| 60% of 256 members down for 34 s | 1.39, 36.0. That wait is the purpose. |

In `fast-links`, no schedule can bring custody forward: a chunk waits 7 ms on average at its last sender, and the rest is the publisher's 0.11 s and three hops.

The two programs of this table were some commits apart, so small differences say little.

## Attesting part of the custody

The first attestation named a custody count, and was sent when all those columns were stored. But a stalled hub delays at least one column of most members, so the seal followed the repairs.
An attestation now names columns. A node stores and attests what it has, once, if half of its custody is complete and no further column follows within a delay.

2,000 members, 40 hubs, scale 8, configured rates; one hub pauses 80 ms after the release:

| Delay | Seal in that round | Its p50; p99 | Nodes with a second commit in a healthy round |
|---|---|---|---|
| Never | 1.06 s | 1.13; 1.23 | 0 |
| 60 ms | 0.57 s | 1.10; 1.23 | 55% |
| **120 ms** | 0.64 s | 1.11; 1.24 | 0.6% |
| 180 ms | 0.70 s | 1.09; 1.23 | 0.1% |

A healthy round is sealed at 0.56 s. I had guessed that healthy columns finish within 60 ms of each other, and noticed the mistake only from the bytes that the publisher received.
The p99 gains nothing yet, because the repair itself is slower still. It would otherwise have been the next limit.
With the 60 ms delay, the p99 without and with the wait was 0.788 and 0.788 s after a hub's death, 1.30 and 1.27 s with 10% restarting, and 0.922 and 0.932 s with 25% cut off.

## Which rounds need a seal

| Option | |
|---|---|
| Publishers' records name the first sealed round | Rejected by reasoning. A header can overtake the record, and a member would then accept without a seal. A wiped publisher must also recover the number. |
| A new header version | The previous version's members and clients could not read it. |
| **24 fixed bits in the term's nonce** | Chosen. The signed header decides, and a voter recognizes an old publisher by its claim. |

Forty random bits remain. An old term has the marker with probability 6e-8, and upgraded members then wait until a publisher is upgraded.

## Other decisions

- **Every hop verifies.** Otherwise one member could spend the publisher's cores through an honest hub, and nobody could be banned. Hubs went from 1.07 to 1.12 core-seconds per round.
- **No batch verification.** An earlier measurement gave 3.4 to 4.1 ms instead of 8 to 10 ms for 128 signatures. But checks overlap the arrivals and stop at the seal, and four cores add no delay.
- **The publisher drives retries.** If members repeated attestations by themselves, they would work on different rounds after a long outage. A flooded request aligns them, and its paths are known to work.
- **A revoked key's seals stay valid** for that key's rounds. Otherwise every member that was offline would need a publisher to sign its missed rounds again. A thief gains only what a hostile publisher always could do.
- **Nobody attests during a suspension.** Without that, a partition that ended between the two updates of a key rotation sealed a round that the second one revoked.
- **Publishers count as custodians,** so that a network with one full-custody node and a standby can lose either. That stopped a publisher with a full disk and one other node, which an existing test found. It now counts as down for an own round that it could not store.
- **Reduced durability waits** up to 0.5 s after the last attestation, and 1 s after the header, if members cover 64 columns. Full-custody nodes attest first, and would otherwise always decide.

One uncovered column is enough to let the publishers and full-custody nodes of a small network seal by themselves, with reduced durability. Such a round can be lost with them.

## Real processes

A devnet of 24 members, with rounds every 3 s, on a heavily loaded host, one run each. The publisher was cut off with one member or the full-custody node, and then wiped or its key rotated.
In all three runs the round stayed `pending` with `sampled_at`, and no node accepted it. When the partition ended instead, all nodes accepted within 0.7 s.
A devnet of the previous version kept publishing and kept its verdicts while 20 members, then the publisher, then the rest were upgraded.
