# Sweep findings in publishing

Each seed failed in `colonnade-lab sweep --seed N --count 1` at 7284414.

| Seeds | Violation | Cause | Result |
|---|---|---|---|
| 30452, 30602, 31252 | 6: a standby's reference does not name the submitted bytes | The simulator. Its digest depended only on the submission's number, and the clients of two publishers used one number for two lengths, such as 761,759 and 380,831 bytes. The standby found that digest in a replicated record, and answered as to a retry. Real processes hash the bytes. | Fixed: the digest covers the length. `TestSubmissionWithAnotherLengthIsNotARetry` fails without that. |
| 31085, 32018 | 5: fewer than 64 columns remain | The product. A partition and kills left few members with the publisher. Some accepted a round, and the publisher then lost its disk. No lost round was certified or acknowledged. | **Not fixed; both seeds still fail.** `docs/promises.md` lists it as a known gap. |

## Acceptance by a few members

Both networks have 64 members and no full-custody node.

| Seed, round | Members that reached the publisher at the release | Accepted | Columns in their custody | Columns stored, temporary custody included |
|---|---|---|---|---|
| 31085, 14 | 11, of which 5 were then killed | 10 | 67 | 72 with the killed members |
| 31085, 15 | 6 | 6 | 43 | 51 |
| 32018, 9 | 7 | 3 | 48 | 62 |

The checker exempts such an acceptance if the partition event names the publisher's side. Here it names the other side.

| Option, none of them built | Objection |
|---|---|
| Exempt these acceptances too | The data is lost, and the existing exemption is already [weaker than the promise](test-reviews.md), if a partitioned custodian counts as up. |
| Accept only with a certificate | Verdicts would stop whenever the quorum is lost. |
| Serve samples only after 64 columns have been sent for storage | A few members that reach the publisher would stay `pending` on fetchable data, which breaks promise 1. |
| Choose temporary custodians among the reachable members | It would narrow the gap, but cannot close it: a member learns of a partition only after timeouts, and may accept before them. |

## Two publishers in different terms

Both seeds failed at 79cf630 through errors of the lab, and now pass. The product and the schedules are unchanged.

| Seed | Violation | Cause | Correction |
|---|---|---|---|
| 41634 | 1: full-custody nodes accepted withheld columns | Two terms each released and withheld a round 7. The older term's publisher revealed its own, whose columns left from 88.4 s on; the nodes accepted that header at 88.6 s and 88.8 s. Disclosures named only the number, so the checker credited them to the newer header. | Disclosures name the header, so they no longer excuse an acceptance of the other one either. `TestDisclosureCountsOnlyForItsOwnHeader`. |
| 40363 | 6: no round for 72 s | The standby released round 8, the scenario's last. The paused publisher resumed 0.7 s later and released round 6 of its old term, which nobody accepted. The checker then expected a round 7. | A release that follows one of a higher term neither starts nor ends a gap. Before, it could also hide a real gap. Two cases of `TestAcknowledgementRules`. |

A model that wrote neither correction read both. It found the gap rule as strict as before, and one flaw in the disclosures: they named the header that the sender had released.
They now name the header of the chunk that was sent. That last change was tested, but not reviewed.
