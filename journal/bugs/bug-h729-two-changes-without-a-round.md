# H729: two removals within one interval stopped all elections

A model tester of the operator's tools found this. Two `registry remove` commands and an update ran within one interval, and each removed node stopped once `audit` showed the next committee. No publisher was elected afterwards.

**Cause.** The commands take the committee of the newest proof for the acting one. An election also needs the consent of the newest header's committee, which was still the first one, and two removals had left it without enough voters.

**Fix.** A committee that has just taken over commits a round before the next change, so the header's committee is at most one change behind, and the command has checked that change. Letting the proof retire the earlier committee was rejected, because only that committee may know an accepted round after the checkpoint.

**Cost.** A second change waits for one round. It proceeds anyway if nothing commits for two verdict timeouts, since the next committee may be the remedy.

**Test.** `TestCommitteeCommitsARoundBeforeTheNextTakesOver`.
