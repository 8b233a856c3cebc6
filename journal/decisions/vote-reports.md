# Vote reports

**Problem.** [Locked votes](locked-votes.md) rely on a voter that two quorums share. One that has lost its disk has no lock, and the quorums of two committees may share nobody. Both took the publisher's word ([W702](../bugs/bug-w702-new-term-retracts-a-checkpoint.md)).

**Rule.** Such a voter's first vote must keep the last votes of half of the voters of each committee that may have committed. That half includes a voter of every quorum.

| Choice | Options | Why |
|---|---|---|
| Transport | Each voter dials the others, or **the publisher relays signed reports** | Dials need no new message. But 255 voters would open up to 32,000 connections at each change of the default committee, and need paths that no election needs. Computed, not built. |
| Time | Before the grant, or **before the first vote** | The outgoing voters must grant before they report, so those in both committees would wait for each other. The vote also has the real proposal to compare. |
| Which reports | The newest, all, or **any half that the proposal keeps** | The newest can be one voter's conflicting vote. With all, one such vote would stop the voter. |
| Who counts | Every reporter, or **those whose own vote is confirmed** | Two wiped voters would vouch for each other. The stored vote has a flag for it. |
| Grants | Any, or **that of the voter's term** | The first version of the model left this out, and found a retraction: the voter's vote in a lower term extended a higher term's commit, which then superseded it. |

**Liveness.** After a launch or a replacement, and in a committee of new members, nobody has a confirmed vote. So a quorum of reports suffices while neither the voter nor a reporter has a header or a proof of that committee since the last base or launch. A vote for the first proposal must not end that phase, or the first voter would lock the others out. Reports of all voters suffice too, as in an election.

A voter that crashes between its grant and its first vote misses that phase ([H734](../bugs/bug-h734-missed-first-vote-stops-commits.md)). Two rules let it vote with a quorum of reports if its clock or the readmitting committee showed that it had lost no vote. [Dated recoveries](dated-recoveries.md) have replaced them, and made the rule for a recovered voter's own committee stricter.

A launch that only readmitted voters to a running term signed no update. With silent voters, the recovering one cannot tell it from the attack. It is no longer offered; passing a signed confirmation would need a new field in the API.

**Cost.** One simulated run with 254 voters on the default links of `protocoltest`: the first term started after 1.4 s, with 6.8 MB of reports from the publisher. Readmitting 100 wiped voters took 2.5 MB. A replacement by 190 voters, of which 189 had new disks and one was down, took 3.2 MB. Later rounds and ordinary failovers send no reports.

**What failed.** The relay first sent its batches past the upload scheduler. With 64 voters and a publisher at 2 Mbit/s, repeated requests then queued behind them, and `TestSlowPublisherSendsNoBurstOfReceiptSetsOrCertificates` failed. It now paces them, and ignores a request while reports for that voter are queued.
At 500 kbit/s, the first term then did not start within 2 minutes. Repeated proposals took half of the uplink, and the reports left one signature at a time. Batch delays now double, which gave a start after 60 s, and repetitions of a term's first proposal get a sixteenth of the uplink, which gave under 35 s (simulated, 65 voters).

**The model.** With 3 voters, 2 terms and one lost disk, a hostile candidate retracts nothing (174,636 states). It does if the voter needs no reports, counts itself, or ignores the grants. It also does with a vote that it has withheld since before the loss. [Dated recoveries](dated-recoveries.md) invalidate those. The model has one committee; `TestNewCommitteeCannotBeMadeToRetractACheckpoint` covers the change with the product's voters.
