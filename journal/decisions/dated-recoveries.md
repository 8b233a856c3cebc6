# Dated recoveries

**Problem.** [Vote reports](vote-reports.md) left three ways in which the publisher key could misuse a voter that had lost its disk ([W702](../bugs/bug-w702-new-term-retracts-a-checkpoint.md)), and a stall ([H734](../bugs/bug-h734-missed-first-vote-stops-commits.md)). All four have one cause: nobody could prove that a checkpoint was younger than the loss.

**Rule.** The publisher lists the voter's random recovery nonce in the checkpoints, in the section `Recoveries`, until the voter is confirmed. The sections form a hash chain, and each vote must follow the section of the last one.

- A proof that lists the nonce confirms the voter. Its quorum has voted after the loss.
- So do reports that half of the confirmed voters have voted for a checkpoint with the nonce. That half shares a voter with every quorum, which refuses all checkpoints from before the loss.
- Until then, the voter votes only for a checkpoint that such a half has voted for. So it can still complete an open proposal.

| Option | Result |
|---|---|
| The voter's clock, and the readmitting committee's seats | The earlier rules. They rely on a clock and on the publisher, and are deleted. |
| Reporters store the nonces that they saw before the first round | Rejected on paper. In H734's state a single witness is up, so one voter's word would decide. It does nothing against a withheld vote. |
| A launch's update lists the nonces, as a replacement's does | Covers neither a new committee nor a running term. |
| A new range of term counters after each recovery | Rejected on paper. Each readmission would end the term, and need the reports of all voters. |
| Every checkpoint keeps all nonces | 2 KB in every proposal for good. The hash chain needs 38 bytes. |
| **A hash chain of nonces in the checkpoint** | Chosen. The evidence is the proof that nodes keep anyway. |

**Liveness.** A voter that has missed two changes of the section refuses once, and fetches the proof. A term's first checkpoint names the sections of all electors as parents, so a failover needs no proof, and honest branches always merge. A successor's voters are listed too, so one that is down during the change needs only a proof later.

**What failed.** At first a proof only cleared the voter's flag. The model found a retraction in 59,123 states: the voter, readmitted in a lower term, voted below that proof, and a commit with its lost vote superseded the result. The proof now becomes its last vote.

**The model.** With 3 voters, 2 terms, one lost disk and all of its votes withheld, a hostile candidate retracts nothing. It does with the earlier rule, without the nonce, without the chain, and with the mistake above. The model has one committee and no launch.

**Cost.** Every checkpoint has 38 more bytes, and 12 for each unconfirmed voter: 3 KB in the first checkpoint after a launch of 255. A new nonce causes one revision, at most once in each heartbeat period. A readmitted voter votes after half of the others instead of beside them, which matters only if the quorum needs it. Release 0.6.0 cannot verify a proof with this section.
