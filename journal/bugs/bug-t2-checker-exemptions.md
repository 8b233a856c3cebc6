# T2: exemptions and bounds were loosened after failing runs

**Found by** a model that read the journal and the tests. Another model, which wrote none of them, reviewed each against the fixed product.

**Cause.** A failing seed was answered with a rule that excused more than its fault, or with one that a later fix made needless.

| Exemption | Outcome |
|---|---|
| No storage deadline for a node that joins within a quarter interval before the release | Removed. Seeds 53216 and 53322 pass, as do ten joins from 0.1 to 2.8 s before a release. |
| No storage deadline of promise 5 after any dishonest release | Removed for a withheld round that has a seal. It remains for equivocation, where custodians may hold the other header. |
| The queue need not progress once any round has a fragment | Removed. Such a round is now only left out of the count. |
| A run may accept nothing if the ordinary custodians cover every column and are too few for a seal | Removed. It excused [H35](bug-h35-one-member-blocks-seals.md). |
| A simulated submission may fail as too slow after half a retention window | Now three quarters, less one round, as documented. |
| The fourfold clause, a rise that is lost inside a partition, a provisional set after a wipe, an unknown superseded round, and a failed host that disabled rules for the whole run | Already removed with L5, W25, W27, L15 and T1. |
| No rule for tokens | The [recorded fault test](../../e2e/doc.go) has them. |

These stay, because no implementation could do better or no promise demands it:

- A standby's copy counts for reduced durability, a withholding publisher and a dishonest signer count as down, and a committed increase counts as a copy.
- The storage deadline starts again after an outage in which promise 5's condition failed and fewer than 64 columns were reachable.
- A superseded round that nobody accepted has no rebuild deadline. An equivocated round has no sampling deadline, because a node must then refuse it.
- A process that ends before its first write to an empty disk counts as wiped. Dials without a relay or an address, a refused increase and a pruned round's request are excused.
- On real processes a round in a deadline lasts at least 12 s, because the promises apply under the default interval.
- The ending repeats after a late acceptance. The deadlines have their own rules, so the first inventory adds nothing.

**What remains.** Transfer times use a link's lowest rate of the run. Two bounds on traffic still describe the product and not its first target:
backfill may lose 1% of its packets, and handshakes may take 40% of a link of 500 kbit/s. Neither is a promise.

**Tests.** The new cases of `TestStorageRules` and `TestSealedAcknowledgementRules`. The changes for H35 and for slow submissions have no case of their own.
