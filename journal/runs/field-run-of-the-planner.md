# The new planner and seal path with 1,000 real members

**The question.** The tree planner, the attestations, the link estimates and the distribution of certificates were all replaced, and were tuned in the simulator. Do they hold on real processes when a hub slows, pauses or dies, and when a tenth of the members dies? One 32-core machine carries about 280 members with `sha256`, and there every member is connected to every hub and most are voters, so it cannot show this. The smallest cluster that showed these effects before has 45 machines.
