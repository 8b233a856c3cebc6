# L23: an election without an incumbent superseded acknowledged rounds

**Found by** a model's review of `canStartWithoutIncumbent`, and shown in the simulator.

**How it showed.** There were two ways.

- After `--replace-committee`, the lost members returned and were registered again. While the replacement committee was down, they elected a publisher with an empty disk, which continued from the update's base. No voter had lost anything.
- One voter had been down since the rounds of term 0. With four wiped voters it elected a publisher that continued from its newest round, while two intact voters were down.

**Cause.** If the newest known round was of term 0 or of a replaced committee, no committee had to consent. The registry's committee decided alone, and after term 0 it needed neither intact disks nor all answers.

**Fix.** The replacement committee must consent until a header shows a later term, as the first committee must for a new chain.

**Cost.** An upgrade from 0246dc9 needs `network launch` once, and `status` says so. A replacement committee that loses two fifths of its voters before its first round must be replaced again.

**Second fix.** A later committee that answered completely, and whose members had all been down since term 0, still elected a publisher with an empty disk.
Every election after a round of term 0 now needs `network launch`, because the running nodes then have the same stores as at the start of an upgrade from 0246dc9. The model is safe with this rule, and finds a retraction without it.
An exemption for the publisher whose disk signed those rounds kept that upgrade unattended, but an old backup of that disk passed it too.

**Tests.** `TestReturningVotersNeedTheConsentOfTheReplacementCommittee`, `TestWipedQuorumDoesNotContinueFromARoundOfTermZero`, `TestLaterCommitteeDoesNotContinueFromARoundOfTermZero` and `TestPublisherWithABackupOfTermZeroDoesNotContinueWithALaterCommittee` fail without the fixes.
