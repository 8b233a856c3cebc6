# W59: a pause lowered the advertisement of released rounds

**Found by** a model tester (`tester1/paused_fall.py`).

**How it showed.** A member was paused just after the round that ended its hold, and resumed 8 rounds later. Its record had advertised 16 columns up to round 29, and now had 8 from round 23.

**Cause.** The timer that advances holds ran after the pause, with the newest round from before it.

**Fix.** A hold advances only within one interval of a live round. A round is not live if it arrives two intervals or more after its predecessor, because its header may have been queued during a pause.

**Cost.** A fall waits while rounds come at half their pace or slower.

The tester also suspected that `applyRecoveredCustody` replaces samples after an ordinary offer. It does not: the permutation is fixed, so a sample leaves the draw only by becoming a custody column.

**Test.** `TestPauseDoesNotLowerTheCountOfReleasedRounds`.
