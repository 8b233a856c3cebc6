# H55: an unregistered node's rounds stayed pending

**Found by** a model tester, on real processes. 81e0f60 has it too.

**How it showed.** Removed and never-registered nodes sampled rounds, but accepted none. They reported `rounds_not_sealed` or `no_new_rounds`, which blame the publisher, while all members accepted.

**Cause.** Members ignored two messages from a peer without a record. One was `SealRequest`. The other was `ChainHead`, so such a node learned of new rounds only from a poll every 16 intervals.

**Fix.** Members answer anyone's `SealRequest`, in the clients' share of the uplink and with one queued reply for each peer. Such a request makes no publisher gather attestations. A node without a record asks for the newest header when a round is overdue.

**Cost.** Such a node is in no tree, so it accepts later than a member, and it needs peers with this fix.

**Tests.** `TestRemovedNodeAcceptsRounds` fails without either part of the fix. The tester's script passes on real processes. `TestBurstOfSealRequestsQueuesOneReplyForANonMember` checks the bound.
