# L15: a custodian stayed unaware of an accepted, superseded round

**Found by** sweeps that a model ran (seeds 1,300,727 and 1,300,044, at an earlier commit). A healthy custodian never stored a round that others had accepted.

**Cause.** Members compare only their chains, so nothing repairs a missed header outside the chain. Pushing it to six members had only made that rarer.

**Fix.** No superseded round is sealed any more (`bug-l1-rotation-hides-round.md`), so the comparison of chains covers every accepted round.
The push remains for publishers of 81e0f60 during an upgrade, and for an operator who replaces a committee that still runs.

**Test.** `TestSupersededRoundIsNeverSealed` failed without the fix. The checker no longer excuses a custodian that lacks the header of an accepted round.
