# L11: certificates and seals were never scrubbed or repaired

**Found by** a model tester, on real processes. One bit was flipped in a certificate on each of five holders in turn, with a scrub pass between. `certificate` and `sample` then failed for acknowledged data.

**Cause.** The scrub read neither item. A read through the API withdrew a damaged certificate without starting a search. A node sought a seal only for a round that had waited for one.

**Fix.** The scrub reads both. The store reports every withdrawal, whoever read the item, and that starts the search for the certificate or the seal, also for an accepted round.
The scrub also reports an accepted round whose seal was lost earlier.

**Cost.** The scrub reads up to 28 KB more for each round whose certificate the node holds.

**Tests.** `TestDamagedCertificateAndSealAreRepairedUnasked` failed without the scrub's reads, and `TestScrubRestoresTheSealOfAnAcceptedRound` without the search. The unchanged reproducer passed once.

**Check.** A second model read the fix, and ran its tests with the merged code. It found no defect in it. The seal and the certificate of a superseded round are still not repaired, and neither is the seal of a round that the node has not sampled.
