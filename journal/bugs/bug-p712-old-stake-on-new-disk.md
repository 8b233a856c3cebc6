# P712: A new disk brings back the custody of an old stake

Open. Found by a model tester of a network's life over many windows. A member whose stake had fallen from 120 columns to 8 got an empty store, and advertised 120 for another window.

The node falls back to the `registry.bin` of its set-up, and makes that stake's count durable before it has asked a peer. A fix must keep a stake's count out of the history while custody is provisional, which changes the start of every new node. None was tried.

Test: `TestNewDiskDoesNotBringBackTheCustodyOfAnOldStake`, which is expected to fail.
