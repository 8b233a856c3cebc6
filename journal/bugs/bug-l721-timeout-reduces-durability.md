# L721: a timeout gave an acknowledgement with reduced durability

**Found by** a model that read the journal. Model testers showed it with a recorded history on real processes, and saw it on a large fleet with every node up.

**Trigger.** The ordinary members cover the columns, and the largest is paused during a submission. The reply is 200 with a warning. After the loss of the publisher and the full-custody nodes, the entry cannot be fetched, although every ordinary member is up.

**Cause.** The seal, the certificate and the checkpoint's proof each stop waiting for ordinary members after a timeout, so that the chain continues. The acknowledgement followed the commit, and nothing ever looked at such a round again.

**Fix.** The chain continues as before, but where ordinary members cover at least 120 columns, the reply waits for `certification.Confirmer`. That recounts the round's attestations, distributes its certificate again, and has the next proof wait for a majority of copies. Without progress the submitter gets 503 `reduced_durability` with the reference, and `status` names the cause. A retry with the same key gets the same entry once it is durable, at any publisher.

**Rejected.** Without the timeouts, one large member that is down would stop all acceptance and all commits. A bound of 64 covered columns would stop the acknowledgements of a network of 12 small members whenever one of them is down. Such a network does not cover the columns, so it keeps the warning. A bound of all 128 would leave out a network that lacks a single one.

A node that has a round's seal ignores its attestations. So a recount is a collection under a derived ID, which needs no second path through the relays.

**What remains.** Where ordinary members cover 64 to 119 columns, they could hold a round, but a timeout still gives 200 with the warning. For members that stay away, no rule closes that without stopping such a network under an ordinary fault: the publisher cannot tell a paused member from one that is off for the night, so it must either refuse until the member returns or succeed without it. The table shows how often a bound of 64 would stop all acknowledgements, in 1,000 draws of members with 8 random columns each. The committee itself tolerates just under 40% down, and the bound of 120 is about where this guard tolerates as much.

| Members | Covered columns | 10% down | 20% | 30% | 40% |
|---|---|---|---|---|---|
| 12 | 69 | 70% | 100% | 100% | 100% |
| 16 | 82 | 3% | 44% | 100% | 100% |
| 24 | 101 | 0% | 0% | 21% | 100% |
| 32 | 112 | 0% | 0% | 1% | 97% |
| 44 | 120 | 0% | 0% | 0% | 59% |
| 100 | 128 | 0% | 0% | 0% | 0% |

Another model checked this argument, and found that it does not cover every trigger:

- If the members were only slow, a recount would succeed, but below 120 columns only a retry starts one. A first submission could wait for one recount before it succeeds with the warning. That is left to try.
- The table models the columns, and not the timeouts of certificates and proofs. It would also allow a bound near 112.
- By reading, `countCoveredColumns` ignores members whose records the publisher lacks, so a stale directory could give the warning at 120 columns or more.

**Cost.** While too few ordinary members are up, a network that covers the columns acknowledges nothing, although it lists the entries. A submission that waited can be acknowledged after a later one. Each recount is one flooded request, at most twice an interval. The request has a new flag, in peer protocol 4.

**Test.** `TestSubmissionSucceedsOnlyOnceTheMembersThatCoverTheColumnsHoldIt`, for the columns, the certificate and the proof, and across a restart. `TestSubmissionDoesNotSucceedWithoutAMemberThatCoversMostColumns` shows the remainder, and is expected to fail.
