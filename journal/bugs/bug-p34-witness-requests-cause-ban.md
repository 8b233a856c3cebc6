# P34: a hub with slow reads banned a returning member

**Found by** a model tester on real processes, as a regression of the fix of [W44](bug-w44-forged-seal.md).

**How it showed.** A member returned after 1,000 rounds, while each read of one full-custody node took a second. That node banned it for an hour.

**Cause.** The poll of each round asked that hub first. Other witnesses ended the poll, and the request stayed in the hub's queue, until there were 512.

**Fix.** A member counts its unanswered requests for each connection, and asks other custodians while a peer has 32. The sender must enforce the bound, because hubs of 81e0f60 ban at the same number.

**Test.** `TestRequestsToAHubWithABlockedDiskDoNotGrowWithTheBacklog`.
