# L725: A withheld seal shortens the time after acceptance

Open. A model listed it from the journal, where it is the remainder of S54. It was shown only in the simulator.

A hostile publisher has a round committed, and keeps its seal from all members for most of a window. They accept the round when the seal arrives, and prune it a window after the commit.

## Cause

A round ages from its proof, and a voter votes for a checkpoint without having the seals of its rounds.

## Options

No fix was built.

- Voters could stop signing receipts for an old round that they have not accepted. That does not help, because the publisher can withhold the earlier receipts with the seal.
- Each node could keep a round for a window from its verdict. `../decisions/retention-of-late-rounds.md` explains why one floor cannot express that.
- A voter could vote only once it has accepted the new rounds. The first acceptance would then precede the commit, which fixes the bug. But every acknowledgement would wait for the seal's distribution and for a quorum's samples, and a voter that has missed rounds could not vote until it had sampled them all. That needs measurements first.

Test: `TestRoundWithAWithheldSealStaysForAWindowFromItsAcceptance`, which is expected to fail.
