# L10: at the acknowledgement, only 8 members had the certificate

**Found by** a model tester, on real processes. With 20 members of 127 columns, the publisher, the full-custody node and those 8 were stopped, and `certificate` failed.

**Cause.** The publisher pushed to 8 connected holders, however many the round had. The others fetched their copies 6 s later. The proof of a checkpoint had the same defect.

**Fix.** For a round with rows, the publisher waits until the nodes that store a copy hold some column, by the seal's own tally (`certification/majority.go`). Only nodes that clients ask are counted.
It first sends to 63% of the holders, at least 8, and to the full-custody nodes, and dials them if necessary. Without progress it tries every node that clients ask.
If the rest is unreachable, or after the existing deadline, the acknowledgement reports reduced durability. Empty rounds keep 8 copies.

Relaying through the hubs would spare the publisher's uplink, but needs signed confirmations and a protocol that members of 81e0f60 lack. It was not built.

**Cost.** The publisher uploads more, and a round whose holders are mostly down now has reduced durability.

**Tests.** `TestCertificateAndProofSurviveAnyHalfOfTheCustodiansOnceTheyAreReported` and `TestCertificateThatMostHoldersLackHasReducedDurability` failed without the fix.
The reproducer asserted at most 8 copies. It now stops up to 10 of the 20 members, those with a copy. It passed once, with 17 copies.
