# L23: an election without an incumbent superseded acknowledged rounds

**Found by** a model's review of `canStartWithoutIncumbent`, and shown in the simulator.

**How it showed.** There were two ways.

- After `--replace-committee`, the lost members returned and were registered again. While the replacement committee was down, they elected a publisher with an empty disk, which continued from the update's base. No voter had lost anything.
- One voter had been down since the rounds of term 0. With four wiped voters it elected a publisher that continued from its newest round, while two intact voters were down.

**Cause.** If the newest known round was of term 0 or of a replaced committee, no committee had to consent. The registry's committee decided alone, and after term 0 it needed neither intact disks nor all answers.

**Fix.** The replacement committee must consent until a header shows a later term, as the first committee must for a new chain. After a round of term 0, an election needs half of the voters intact, the answers of all, or `network launch`.

**Cost.** An upgrade from 0246dc9 with an absent voter needs `network launch` once, and `status` says so. A replacement committee that loses two fifths of its voters before its first round must be replaced again.

**Second fix.** A later committee that answered completely, and whose members had all been down since term 0, still elected a publisher with an empty disk.
After a round of term 0, an election now needs `network launch` unless the publisher's store has the state that only 0246dc9 wrote. That disk signed those rounds, and would have a later term.
Its headers would be no such evidence, because a wiped publisher downloads them. An upgrade from 0246dc9 with another publisher disk now needs the command once. The model is safe with this rule, and finds a retraction without it.

**What remains.** The publisher's disk is from term 0 too, as an old backup, and the operator has exchanged the whole committee for members of that time. Every running node then has the same store as at the start of an upgrade from 0246dc9 in which the operator exchanged the members first.
Requiring `network launch` after every round of term 0 would cover that. It was rejected, because the changelog of 0c6ec55 promises that this upgrade needs only a restart, and every such upgrade would stop until the operator acts.
To check it, delete `votes.hasAllHistory() && c.hasTermZeroDisk ||` in `canStartWithoutIncumbent`: the expected failure passes, and `TestUpgradeFromTermZeroNeedsAConfirmationOnlyWithoutThePublishersDisk` elects nobody.

**Tests.** `TestReturningVotersNeedTheConsentOfTheReplacementCommittee`, `TestWipedQuorumDoesNotContinueFromARoundOfTermZero` and `TestLaterCommitteeDoesNotContinueFromARoundOfTermZero` fail without the fixes.
`TestPublisherWithABackupOfTermZeroDoesNotContinueWithALaterCommittee` is expected to fail.
