# P716: Before round 1, an offer bypasses the disk check

Open. A model listed it from the journal, and a model tester showed it on real processes: a node with 48 MiB advertised 128 columns.

`checkSpace` accepts any configured count while no round is known. Requiring headroom was tried earlier, and stopped small launches. Nothing else was tried.

Test: `TestOfferBeforeTheFirstRoundIsCheckedAgainstTheDisk`, which is expected to fail.
