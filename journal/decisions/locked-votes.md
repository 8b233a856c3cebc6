# Locked votes

**Problem.** Voters left the choice of a term's first checkpoint to the candidate, so the publisher key alone could retract a commit ([W702](../bugs/bug-w702-new-term-retracts-a-checkpoint.md)). The model had only honest candidates.

A voter cannot know whether its last vote was committed. It must keep that vote unless it has evidence, and an honest candidate must still get a quorum.

| Evidence that releases a voter | Result |
|---|---|
| None needed in a new term, for the last vote alone | The bug. The model finds it. |
| Another voter's newer vote | Unsafe in the model: a leader gives one voter a higher, conflicting checkpoint. |
| Signed reports of an election quorum, of which none has the vote | Safe, but not live on paper. The voter's own report has the vote, so a bare election quorum that includes it can never release it. |
| Signed reports that every voter checks before its first vote of a term, as in PBFT | Live on paper. It sends about 20 KB to each of 255 voters at every failover, and needs separate rules for adopted checkpoints, outgoing committees, bases and launches. |
| **The proof of a newer checkpoint** | Chosen. It needs no new signature, and deleted the stored description of the previous vote. |

**Why it is safe.** Take the first commit that is newer than C and does not extend it. One voter signed both. Each of its votes between them extended its previous vote or a newer proof, and by the choice of that commit all those extend C.

**Why it is live.** Honest votes branch only where a term has started, which needs its first proof at the holders. That proof releases every vote of a lower term. All votes since the newest started term lie on one chain, so the candidate starts from the longest report in place of the newest. A voter that answers too late for that refuses, and fetches the new term's proof. If its vote is needed, the refusal ends the term ([H706](../bugs/bug-h706-refused-proposal.md)).

Commits wait for further voters if every copy of the newer proofs is gone and the conflicting votes are needed for a quorum.

If the newest report is a revision and the longer one has another token log, the checkpoints alone do not show that one log extends the other. The first version then always chose the newest, and a model tester stopped four voters with two failovers during token changes. The candidate now tries the longer one after a refused term. That is safe, because each voter compares the logs itself. `TestTwoFailoversDuringTokenChangesStopNoCommits` covers it.

**The model.** A second search lets the key holder send any of four checkpoints per term, and any existing proof, to any single voter. It is exhaustive and safe for 2 voters and 3 terms (6,550 states), 3 and 2 (33,202), and 4 and 2 (144,941). The search with honest candidates and a faulty voter now includes the choice of the longest report. [Vote reports](vote-reports.md) cover the voters that have no vote to keep.
