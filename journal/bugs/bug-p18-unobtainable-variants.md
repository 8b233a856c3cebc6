# P18: unobtainable variants delayed backfill

**Found by** a model that read this journal. The shares of `bug-h4-reads-starve-backfill.md` had ended the starvation, but a second model measured what remained.
A new member with 24 columns needed 15.4 s of simulated time for 105 rounds, and 45.9 s if ten of them had a second header whose columns nobody stored.

**Cause.** Announcements name no variant. Those of the stored variant, and each search, started the task of the lost one at repair priority. Every refused request occupies the window for a round trip, which left the other rounds an eighth of it.

**Fix.** An old round's superseded or equivocated variant without a seal, a verdict or a certificate stays at background priority until one of its columns arrives. The same backfill takes 21.7 s.

**Cost.** While a node has a backlog, the first column of such a variant waits in that queue.

**Limits.** The refused requests are still sent, and variants of the newest five rounds keep their priority.
P18 also names four single late rounds of earlier versions. Seed 40875 has a fix in `sweep-findings-verdicts.md`. The other three were not traced, and none is known to repeat.

**Test.** `TestUnobtainableVariantsDoNotDoubleTheTimeOfABackfill` fails without the fix.
