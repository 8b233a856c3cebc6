# W39: nodes reported a stall while they accepted rounds

**Found by** a model tester, on real processes. Nodes that had seen rounds above a rotation's base reported `rounds_not_accepted` or `rounds_not_sealed`, although they accepted every new round.

**Cause.** The health check waits for each known round until a higher number is accepted. The chain had continued from a lower number.

**Fix.** `ChainRewound` drops the awaited rounds from its number on, and lowers the accepted round, which would otherwise hide a real stall. Notices of rounds above the chain's height are ignored, because a superseded header can arrive later. The same applies after a failover.

**Test.** `TestRoundsAboveARewoundChainAreNoLag` fails without the handling of `ChainRewound`.
