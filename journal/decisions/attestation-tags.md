# Tags for attestations, and smaller receipt sets

This supersedes the paths and the per-hop costs of `seals.md`, and the set's format in `receipts.md`. All waits are simulated p99 in seconds, with seed 1, from one run each.

## Tags (991b8c85)

**Problem.** The publisher verified a signature from over half of all members before each seal, which became the limit from about 9,000 members.

**Choice.** Each member and the publishers derive a shared key without a message, and the publisher checks a 64-bit HMAC tag. Relays cannot check a tag, so an attestation also has a signature, which they check and strip. Attestations go up the header's two fastest paths, and every node passes seals on.

Batch verification was not built. Its arithmetic is that of a half-aggregate, which takes 25 µs a signature against 48 to 60 singly (`BenchmarkVerify32`, loaded host). About 27,000 attestations would thus take 0.7 core-seconds (computed).
Tags without signatures were rejected by reasoning: a relay could then neither drop a false copy nor ban its sender, so one member could flood every path.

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

The BLS prototype has real signatures and pairings, but takes the keys from a process-wide table and charges a fixed 1.75 ms, so it bounds the gain. BLS gains 7 ms or less at full size, and 30 ms at scale 8, where a set is eight times as large beside the chunks. It would need new keys, and an agreed table of them: with keys in the records, one voter could make members refuse a set by changing its key. Half-aggregation needs neither, so it stayed.

At 6,000 members, the seal and the receipts now arrive at 0.615 and 0.611, before the samples end. `fast-links` and `asymmetric` still wait for the seal, which follows the median custody by four hops, so only an earlier custody helps them.

## Wrong guesses

- I expected the header's paths and a shorter batch delay to bring the seal about 40 ms forward. They gained 7 ms. The seal left the publisher at 0.52 and reached the hubs 36 ms later, and its last hop took about 60 ms, probably in the members' full downlink queues. Most of the gain at 6,000 members came with the new planner's earlier custody.
- One copy of the set saved only about 1.5 ms of downlink time and delayed the slowest receipts by 23 ms, because the faster of two paths was lost.
- Choosing hubs by the whole path instead of the nearest two would gain 2 to 5 ms (computed from the lab's geometry), so it was not built.

## Open

- When a hub dies, stalls or slows at scale 8, members near p99 wait 40 to 83 ms for the receipts after the seal (600 members). The BLS prototype removed that wait where a hub dies.
- Slow-link seed 7302016 misses the storage deadline at one member with the code of aa64d060. It passes with 681190e4, and with an early build of the tags. The cause was not traced.
- If a fifth of the members claim all 128 columns and stay silent, rounds are sealed, but take 5.0 s. With 127 columns they take 1.8 s (`claimed-custody`, 500 members, scale 8). The cause was not recorded.
- A second model read `signature/aggregate.go` and `seal/attestation.go`, and found no flaw. No independent tester has attacked these paths.
