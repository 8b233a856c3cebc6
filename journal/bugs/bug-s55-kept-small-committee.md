# S55: a publisher could keep a committee that needs no receipts

**Found by** a model tester, by reading, and shown in the simulator. It was never released.

**Trigger.** A network starts with voters that cover under 64 columns, and then grows. The publisher ignores the new registry, so the first committee keeps acting. Members accepted a withheld round on its seal alone, however large the registry had become.

**Cause.** The seal sufficed if *either* trusted committee was too small.

**Fix.** It no longer does if one of them has 64 columns and the records of an election quorum. An honest publisher could then have been left without receipts, if the old committee is too weak to consent to the new one. So publishers collect from both (H90).

**Limit.** A member that has neither the newer registry nor the added members' records cannot know of them.
