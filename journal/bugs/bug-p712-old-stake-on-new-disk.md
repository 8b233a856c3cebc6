# P712: a new disk brought back the custody of an old stake

**Found by** a model tester of a network's life over many windows. A member whose stake had fallen from 120 columns to 8 got an empty store, and advertised 120 for another window.

**Cause.** The node falls back to the `registry.bin` of its set-up, and made that stake's count durable before it had asked a peer. The newer registry then looked like a fall, and started a hold.

**Fix.** Until its recovery ends, a node with a new or copied disk signs nothing, so its count is tentative. If the required count falls in that stage, the schedule starts again from the node's own record, which is all that it has ever advertised.

**Rejected.** Starting every new node at 8 columns would change each first start, and size a full-custody node as a member.

**Cost.** Such a node keeps the larger count's limits on cores and memory until its next restart. If its first three peers all lack the newer registry, the hold starts as before, which is the safe side.

**Tests.** `TestNewDiskDoesNotBringBackTheCustodyOfAnOldStake` failed without the fix. `TestNewDiskKeepsTheHoldOfAStakeThatHasJustFallen` checks that an advertised count still stays.
