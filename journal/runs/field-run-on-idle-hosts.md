# 1,000 real members on hosts with spare CPU

**The question.** In [the last run](field-run-of-the-planner.md), 28 members shared each machine, which was 75% busy, and the simulated gain did not appear. Is that the product or the crowded hosts? And why are the first three minutes slower? One 32-core machine carries about 280 members without `kzg`, so it cannot answer either. Hosts that stay under half load need 8 members on 4 cores, which makes 134 machines.
