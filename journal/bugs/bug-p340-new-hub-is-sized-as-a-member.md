# P340: a new hub ran with a member's limits

**Found by** a model, from a profile of a hub among 1,000 real members: the collector took 24% of its CPU time, and it had 112 MB before a restart and 331 MB after.

**Trigger.** The first start of a node with `group_count` of 64 or more, or a rise through the API. Until a restart it kept a heap of 60 MiB, so it collected during rounds. It also had 4 workers, one processor whenever it had been idle for 30 s, and 384 inbound connections. Every hub of the earlier field runs was such a node. The lab's runs with a preloaded directory and the simulator were not affected.

**Cause.** The size was chosen once, from the advertised custody. A node without a record advertises its offer only after it has asked its peers.

**Fix.** The size includes a configured offer that is still pending, and follows later rises. Only the worker count still needs a restart after a rise through the API.

**Test.** `TestNodeIsSizedForItsOfferWithoutARestart`, which fails without the pending offer.
