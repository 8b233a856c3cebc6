# L23: an election without an incumbent superseded acknowledged rounds

**Found by** a model's review of `canStartWithoutIncumbent`, and shown in the simulator.

**How it showed.** There were two ways.

- After `--replace-committee`, the lost members returned and were registered again. While the replacement committee was down, they elected a publisher with an empty disk, which continued from the update's base. No voter had lost anything.
- One voter had been down since the rounds of term 0. With four wiped voters it elected a publisher that continued from its newest round, while two intact voters were down.

**Cause.** If the newest known round was of term 0 or of a replaced committee, no committee had to consent. The registry's committee decided alone, and after term 0 it needed neither intact disks nor all answers.

**Fix.** The replacement committee must consent until a header shows a later term, as the first committee must for a new chain. After a round of term 0, an election needs half of the voters intact, the answers of all, or `network launch`.

**Cost.** An upgrade from 0246dc9 with an absent voter needs `network launch` once, and `status` says so. A replacement committee that loses two fifths of its voters before its first round must be replaced again.

**What remains.** After a round of term 0, no node knows which committee acted first. A later committee that answers completely, and none of whose members has seen a later round, still continues from that round.

**Tests.** `TestReturningVotersNeedTheConsentOfTheReplacementCommittee` and `TestWipedQuorumDoesNotContinueFromARoundOfTermZero` fail without the fix. `TestLaterCommitteeDoesNotContinueFromARoundOfTermZero` shows what remains.
