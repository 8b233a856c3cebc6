# W67: a base before an earlier rotation left its later rounds valid

**Found by** a model tester, on real processes.

**How it showed.** A second rotation with `--base-round` before the first one announced that the later rounds become invalid. `verify`, `certificate`, `sample` and `fetch` still took those of the first key.

**Cause.** The last valid header of a key was set only once.

**Fix.** A rotation with an older base lowers it.

**Cost.** None. Stored updates of this kind now have the effect that they announced.

**Test.** `TestBaseBeforeAnEarlierRotationRevokesTheRoundsOfItsKey`.
