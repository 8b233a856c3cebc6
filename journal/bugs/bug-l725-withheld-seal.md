# L725: A withheld seal shortens the time after acceptance

A model listed it from the journal, where it is the remainder of S54. It was shown only in the simulator, and is partly fixed.

A hostile publisher has a round committed, and keeps its seal or its receipts from all members for most of a window. They accepted the round when those arrived, and pruned it a window after the commit.

## Cause

A round aged from its proof, and a voter votes for a checkpoint without having the seals of its rounds.

## Fix

A node that has sampled a counted round lets neither it nor a later one begin to age until it has accepted it. The floor needs the ages of a quorum, so it waits while half of the voters do. A single voter that waits adopts the others' ages as before. The hold survives a restart, and `status` reports `rounds_not_sealed`.

## What remains

- The hold ends after a window, so a publisher that withholds for longer still shortens the time after the acceptance. Without that bound, a counted round that is lost between its sampling and its verdicts would stop all expiry for good, and no command could end that.
- By reading, a publisher can also have a round committed before it releases the data, and release that days later. A hold for unsampled rounds would let every lost round double the stores.

Closing both needs a committed statement that a counted round can no longer be accepted, as a closed gap is for the others. These options were rejected on paper:

- Voters could stop signing receipts for an old round that they have not accepted. The publisher can withhold the earlier receipts with the seal.
- Each node could keep a round for a window from its verdict. `../decisions/retention-of-late-rounds.md` explains why one floor cannot express that.
- A checkpoint could take the place of the seal. The publisher would then withhold the receipts.
- A voter could vote only once it has accepted the new rounds. Every acknowledgement would wait for a quorum's samples. And the first checkpoint of a term must be exempt, or one lost round would prevent every election, so the publisher would use that one.

## Cost

The stores exceed the window by the time for which a seal was withheld, and so reach up to twice their size. A round begins to age at a voter's verdict if that follows the proof.

## Tests

`TestRoundWithAWithheldSealStaysForAWindowFromItsAcceptance` failed without the fix. `TestRoundThatIsNeverAcceptedDelaysExpiryByAtMostAWindow` covers the bound, and `TestRoundWhoseSealIsWithheldBeyondAWindowStaysForAWindowFromItsAcceptance` is expected to fail.
