# Tags for attestations, and smaller receipt sets

This record was written from the author's commits and saved reports, not by the author. All waits are simulated p99 in seconds, with seed 1, from one run each.

## Tags (991b8c85)

**Problem.** The publisher verified a signature from over half of all members before each seal, which became the limit from about 9,000 members.

**Choice.** Each member and the publishers derive a shared key without a message, and the publisher checks a 64-bit HMAC tag. Relays cannot check a tag, so an attestation also has a signature, which they check and strip. Attestations go up the header's two fastest paths, and every node passes seals on. No report compares batch verification of signatures.

| `BenchmarkSealing`, 50,000 members, without sockets; mean of three, host load 50 | Seconds on one core |
|---|---|
| A publisher's round | 0.07; the target is 0.3 |
| The same before it has derived any key | 1.34 |
| Deriving all keys, once after a start | 2.6 |
| One of 40 hubs | 0.15 |

With 1,000 members the change is neutral, as expected: `reference` went from 0.727 to 0.726, and `fast-links` from 0.471 to 0.466.

## Receipt sets

| 1,000 members, scale 1 | `reference`; its receipts | `fast-links` | `asymmetric` | A hub dies: 600 members, scale 8, later code |
|---|---|---|---|---|
| Whole signatures, 8.4 KB | 0.726; 0.677 | 0.466 | | |
| **Half-aggregated, 4.4 KB** (e45edd22) | 0.728; 0.665 | 0.457 | 1.600 | 0.977 |
| The same, one copy instead of two (0cb96625, reverted) | 0.726; 0.688 | 0.461 | 1.604 | 0.969 |
| BLS, modeled in the simulator only (8373b898, reverted) | 0.728; 0.649 | 0.450 | 1.597 | 0.947 |

The mapping of the reports to the first three rows is inferred from their names and times. BLS gains 7 ms or less at full size, and 30 ms at scale 8, where a set is eight times as large beside the chunks. It would need new keys, and a table that the offline key signs. Half-aggregation needs neither, so it stayed.

At 6,000 members, the seal and the receipts now arrive at 0.615 and 0.611, before the samples end. `fast-links` and `asymmetric` still wait for the seal, which follows the median custody by four hops, so only an earlier custody helps them.

## Open

- If a fifth of the members claim all 128 columns and stay silent, rounds are sealed, but take 5.0 s. With 127 columns they take 1.8 s (`claimed-custody`, 500 members, scale 8). The cause was not recorded.
- A second model read `signature/aggregate.go` and `seal/attestation.go`, and found no flaw. No independent tester has attacked these paths.
