# L721: a timeout gave an acknowledgement with reduced durability

**Found by** a model that read the journal. Model testers showed it with a recorded history on real processes, and saw it on a large fleet with every node up.

**Trigger.** The ordinary members cover the columns, and the largest is paused during a submission. The reply is 200 with a warning. After the loss of the publisher and the full-custody nodes, the entry cannot be fetched, although every ordinary member is up.

**Cause.** The seal, the certificate and the checkpoint's proof each stop waiting for ordinary members after a timeout, so that the chain continues. The acknowledgement followed the commit, and nothing ever looked at such a round again.

**Fix.** The chain continues as before, but where ordinary members cover at least 112 columns, the reply waits for `certification.Confirmer`. That recounts the round's attestations, distributes its certificate again, and has the next proof wait for a majority of copies. Without progress the submitter gets 503 `reduced_durability` with the reference, and `status` names the cause. A retry with the same key gets the same entry once it is durable, at any publisher.

Where they cover 64 to 111 columns, the reply waits for the same repair, and has the warning only after the timeout. So a member that is slow, paused or restarting no longer causes it. Later replies do not wait until a repair has succeeded, or none has had the warning for a timeout and 30 s, so a long outage delays only its first submissions.
The covered columns include those that only a quorum of the voters knows ([L726](bug-l726-rises-cancel-in-sums.md)). Without such a quorum's receipts in the present term, the coverage is unknown, and the reply waits or fails.

**Rejected.** Without the timeouts, one large member that is down would stop all acceptance and all commits. A bound of 64 covered columns would stop the acknowledgements of a network of 12 small members whenever one of them is down. Such a network does not cover the columns, so it keeps the warning. A bound of all 128 would leave out a network that lacks a single one.

A node that has a round's seal ignores its attestations. So a recount is a collection under a derived ID, which needs no second path through the relays.

**What remains.** Where ordinary members cover 64 to 111 columns, they could hold a round, but an absence beyond the timeout still gives 200 with the warning. For members that stay away, no rule closes that without stopping such a network under an ordinary fault: the publisher cannot tell a paused member from one that is off for the night, so it must either refuse until the member returns or succeed without it. The table shows how often a bound of 64 would stop all acknowledgements, in 1,000 draws of members with 8 random columns each. The committee itself tolerates just under 40% down, and the bound of 112 is about where this guard tolerates 30%.

| Members | Covered columns | 10% down | 20% | 30% | 40% |
|---|---|---|---|---|---|
| 12 | 69 | 70% | 100% | 100% | 100% |
| 16 | 82 | 3% | 44% | 100% | 100% |
| 24 | 101 | 0% | 0% | 21% | 100% |
| 32 | 112 | 0% | 0% | 1% | 97% |
| 44 | 120 | 0% | 0% | 0% | 59% |
| 100 | 128 | 0% | 0% | 0% | 0% |

Another model checked this argument, and found three triggers that it does not cover: slow members, a bound of 120 that the table does not require, and a stale directory. The fix above includes them. The table models the columns, and not the timeouts of certificates and proofs.

**Cost.** While too few ordinary members are up, a network that covers the columns acknowledges nothing, although it lists the entries. A submission that waited can be acknowledged after a later one. In a network that covers 64 to 111 columns, the first submissions of an outage take three intervals longer. A retry at a publisher that has just started waits for its first round. Each recount is one flooded request, at most twice an interval. The request has a new flag, in peer protocol 4.

**Test.** `TestSubmissionSucceedsOnlyOnceTheMembersThatCoverTheColumnsHoldIt`, for the columns, the certificate and the proof, and across a restart. `TestSubmissionWaitsForAMemberThatCoversMostColumnsOnceInEachOutage`, `TestSubmissionDoesNotSucceedWithoutAMemberThatCovers112Columns` and `TestDurabilityIsAwaitedFromAMemberThatOnlyTheVotersKnow` cover those three triggers, and failed without the fix. `TestSubmissionDoesNotSucceedWithoutAMemberThatCoversMostColumns` shows the remainder, and is expected to fail.

**A regression of that wait.** `scripts/grow-network.py` had four submissions refused in its first wave, because each admission ends a term, and that refused every waiting submission. Below 112 columns they now get the warning instead, as at the timeout. `TestEndOfATermRefusesAWaitingSubmissionOnlyIfMembersCoverTheColumns` fails without that.
