# L10: at the acknowledgement, only 8 members had the certificate

**Found by** a model tester, on real processes. With 20 members of 127 columns, the publisher, the full-custody node and those 8 were stopped, and `certificate` failed.

**Cause.** The publisher pushed to 8 connected holders, however many the round had. The others fetched their copies 6 s later. The proof of a checkpoint had the same defect.

**Fix.** For a round with rows, the publisher waits until the nodes that store a copy hold some column, by the seal's own tally (`certification/majority.go`). Only nodes that clients ask are counted.
It first sends to 63% of the holders, at least 8, and to the full-custody nodes, and dials them if necessary. Without progress it tries every node that clients ask.
If the rest is unreachable, or after the existing deadline, the acknowledgement reports reduced durability. Empty rounds keep 8 copies.

Relaying through the hubs would spare the publisher's uplink, but needs signed confirmations and a protocol that members of 81e0f60 lack. It was not built.

**Cost.** A round whose holders are mostly down now has reduced durability, and may wait an interval for them.
These figures are from one simulated run each of `reference`, with 6,000 members, scale 1, `kzg`, configured rates and 3 rounds. The second includes the new rules for seals and the other fixes up to b177aad.

| | 81e0f60 | b177aad |
|---|---|---|
| Acceptance, p99 | 0.733 s | 0.734 s |
| Stored certificate, p50 | 0.632 s | 0.887 s |
| Submission, p50, with the wait for its round | 11.33 s | 11.63 s |
| The publisher's upload per round | 21.7 MB | 35.5 MB |
| Its handshakes per round | 0 | 213 |
| Its core-seconds per round | 4.97 | 5.76 |

**A mistake on the way.** The first version added receivers after 0.5 s without progress. On a slow uplink, its own pushes caused that silence, and `home-publisher` collapsed to a p99 of 59 s.
The wait now starts after twice their transfer time (`TestSlowPublisherAddsNoReceiversWhileItsPushesAreInTransit`). That scenario, simulated once each with `kzg`, at 81e0f60 and with all of these fixes:

| `home-publisher` | Acceptance, p99 | Submission, p50 |
|---|---|---|
| 256 members, scale 8 | 3.39 s, 4.07 s | 16.2 s, 17.2 s |
| 1,500 members, scale 4, configured rates | 3.88 s, 4.08 s | 15.1 s, 18.6 s |

**Tests.** `TestCertificateAndProofSurviveAnyHalfOfTheCustodiansOnceTheyAreReported` and `TestCertificateThatMostHoldersLackHasReducedDurability` failed without the fix.
The reproducer asserted at most 8 copies. It now stops up to 10 of the 20 members, those with a copy.
