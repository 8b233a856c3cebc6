# L1: a key rotation made an accepted round unreadable

**Found by** a model tester, on real processes at 81e0f60. Six of 20 members had the stake for 96 columns. Cut off with the publisher, they accepted a round.
A rotation during the partition revoked it. A rotation after a failover had superseded it hid it from `fetch`.

**Cause.** A seal needed most custodians, while elections and rotations ask three fifths of the voters. The two sets need not intersect.

**Fix.** Only the elected publisher seals. It needs receipts from a quorum of voters, each for the round or a later one of its term, as Raft commits by `matchIndex` (`sealing/quorum.go`).
A round of an earlier term must also be an ancestor of the term's parent (`sealing/ancestry.go`). A term has no branches, so the publisher keeps one height per term, and reads headers only up to the next certified round.

**Rejected, by reasoning.**

- Requiring the certificate: networks whose voters cover under 64 columns have none, and a dead publisher's last round never gets one.
- Sealing the parent as soon as the election is won: no quorum stores it yet, so the next election can still supersede it.
- Letting a standby seal certified rounds: it gets no receipts, and so cannot check its directory (`bug-l4-incomplete-directory.md`).

The lab's engine can sign rounds in a term that was never elected, and many component tests use those. Such a term has the counter 0 and no voters, so its rounds are sealed as before. No publisher process signs one.

**Limit.** If every copy of a term's first header is lost, nothing shows which unsealed rounds of the term before it are in the chain. They stay `pending`. None of them was acknowledged.

**A mistake on the way.** The first version took headers of term 0 for unelected ones too. A status request then crashed a publisher that had such rounds and no term yet, which existing tests and a model tester showed.

**Cost.** Nothing is accepted without a quorum of voters. A term's last unsealed rounds wait for the first round of the next term, so for an election, where a standby used to seal them after about 4 s.
A healthy round waits no longer: with 6,000 simulated members at full size, the p99 went from 0.733 to 0.734 s (`bug-l10-few-certificate-copies.md` has the runs).
A devnet of 81e0f60 with 16 members kept accepting and acknowledging while half of its nodes, then the publishers, and after a failover the rest were upgraded (one run).

**Tests.** `TestCustodianMajorityWithoutAVoterQuorumSealsNothing` and `TestSupersededRoundIsNeverSealed` failed without the fix. `TestUnsealedRoundsOfSeveralEarlierTermsAreSealedWithTheirDescendant` covers liveness.
The checker now reports any sealed round that is superseded. Its liveness rule needs a healthy quorum and, after a failover, a round of the new term.

Seeds 710,000 to 710,139 had no violation at 0123dce.

Five tests required the old rule, and keep their deadlines:

| Test | Change |
|---|---|
| `TestSamplingSurvivesARestartOfEveryNode`, `TestPublisherWithAnEmptyDiskSealsRoundsThatItNeverSampled` | The restarted publisher releases a round, as a real one does. |
| `TestStandbySealsTheRoundOfADeadPublisherWithItsOwnFirstRound` | It had required the seal before the election. The deadline now starts with that round. |
| `TestAttestationsReachThePublisherThroughOtherNodes` | A quorum stays connected. The others have more columns, and the test asserts that a seal needs them. |
| `TestRoundsOfAnOutageAreCertifiedWhenTheQuorumReturns` | Acceptance follows the quorum's return. Another test now asserts that it needs no certificate. |

Both reproducers waited for the unsafe acceptance. They now wait for the sampling and 30 s more, and fail if any node accepts the round then or later, and it is unreadable at the end. After the partition, either publisher may acknowledge.

**Check.** A second model read `sealing/ancestry.go` for rotations, and found no defect. Heights start again from each term's parent, revoked headers add none, and a voter checks its grant again before it sends a receipt.
After `--replace-committee`, a publisher that stores only the superseded variant of a certified round takes it for the chain's, and may seal it. That was not tested, and needs the operator to have superseded a certified round.

## Rounds that are already superseded

Earlier releases may have sealed such rounds, and a committee replacement can still supersede one. After a rotation they have neither a certificate nor a descendant to prove them.

**Fix.** An inventory lists the member's superseded headers. A rotation asks every member that it polls, and lists a header as an **anchor** if one has its seal and a second stores it. Readers and backfill accept anchors, also above the base's number.
Reading all retained headers was rejected on paper, at about 300 MB.

**Cost and limits.** Each polled member answers about 32 more requests for a default window, before the suspension. An update holds 1,024 anchors, and the command asks before it omits any. Members of earlier releases report none, so they must be upgraded first.

**Tests.** `TestInventoryListsSupersededHeaders`, `TestRotationAnchorsSealedSupersededHeadersThatTwoMembersStore` and `TestAnchorsOfARevokedKeyStayReadableBesideTheChain`; the last fails if anchors are ignored. The unchanged `rotation_hides_superseded.py` passed with anchors and the old rule for seals.
