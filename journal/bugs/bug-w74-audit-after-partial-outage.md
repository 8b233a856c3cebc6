# W74: `audit` called intact rounds lost after a partial outage that had ended

**Found by** a model tester on real processes (`audit_after_partial_outage.py`). The auditor reached one member for 25 s, and reported up to 45 intact rounds.

**Cause.** The fix of [W65](bug-w65-partial-outage-skips-rounds.md) checked the reach only at the end, when the link was back.

**Fix.** Between two such checks, and once failed members may be dialed again, the audit reads up to 32 random lost rounds again. If one is readable, the whole audit is repeated, because its findings on members are wrong too. The third such audit ends with an error.

**A recurring outage.** Another model tester's link was down for 20 to 25 s and up for 5 to 8 s, so both checks passed and the reads fell between them: 16 of 120 audits reported intact rounds. The reach is now checked every second in between too, and 0 of 72 did. `TestPartialOutageDuringTheConfirmationOfALossLosesNoRound` runs four audits. Before the fix 199 of 200 such audits fail, and after it none of 200.

**Too few members.** An outage that cost no round still gave "too few members are up". If the members that answered cannot seal or commit, the audit now looks whether the network has done so since it began. It is then repeated, and the third such audit ends with an error. With an outage of 25 s on real processes, 6 of 8 audits gave that answer before, and 1 of 16 after, for electing only. `TestPartialOutageOfTheAuditorIsNoLackOfMembers` failed before the fix.

That check took a certificate for a seal, although rounds are certified without one. A model tester stopped enough members to prevent seals, and `audit` then printed an error instead of its report (`audit_without_seals.py`). Only a seal or a commit now counts, and the stalled network of the same test certifies its rounds.

**Too few electors.** An auditor can reach enough voters to commit, but too few to elect. The audit now adds the signers of a new checkpoint and dials the other voters again. If that gives enough, it is repeated as above. `TestPartialOutageOfTheAuditorIsNoLackOfElectors` failed before the fix.

**Cost.** An audit that finds a loss takes 10 s and one read longer. One that finds too few members takes at least two intervals, up to a minute, and dials the silent voters again.

**What remains.** Among far more than 32 rounds that are really lost, the sample can miss a few intact ones. A proof holds only the first quorum of votes. A voter that is in none and stays out of reach gives the auditor the same messages as a dead one, so the verdict now reads "too few members are up for electing, or reachable from this machine", and the report's risks count the voters that are "up and reachable". Asking the publisher would let one node's word suppress the report. A model tester showed this on real processes in 6 of 6 audits, with the 12 slowest of 26 voters out of reach. The last case of `TestPartialOutageOfTheAuditorIsNoLackOfElectors` is expected to fail.

Relaying the signed votes that arrive after the quorum was considered and not built. They would prove a slow voter to be up without trust in the publisher, but nodes would have to keep and serve them, which is an addition to the protocol.

**Test.** `TestRoundThatIsReadableAtTheEndOfAnAuditIsNotLost`.

**Closed.** The margin is now reported as [unconfirmed](../decisions/unconfirmed-results.md).
