# W703: a raised `FirstRound` hid all retained entries

A model tester of the guards found this. With only the publisher key, a mock committed 4,096 gaps and a `FirstRound` above every acknowledged round. `list` failed, and after a key rotation it omitted the entries silently.

**Cause.** `Extends` allowed any rise of `FirstRound` at the limit of gaps, and only the publisher checked their spacing. Two more rules were the publisher's alone: skipped numbers raised `FirstRound` while the floor was 0, and a checkpoint could drop the committee ranges of retained rounds.

**Fix.** `FirstRound` rises only to the floor. The rule of format 1 applies only after a checkpoint without committee ranges. Voters check the spacing and the ranges in `Contents.CanFollow`.

**Cost.** A gap no longer displaces an unexpired one, so at 4,096 gaps acknowledgements wait for the floor. The spacing keeps an honest publisher from getting there unless the floor is a window late. 256 new committee ranges still displace older ones, as an honest network needs; each node's own history keeps them.

**Tests.** `TestFirstRoundRisesOnlyToTheFloor`, `TestGapBeyondTheLimitAwaitsTheExpiryOfTheOldest`, `TestVotersAllowTheSameGapsAsThePublisher` and `TestCommitteeRangesCoverNewAndRetainedRounds`.
