# S5: decoding exhausted a member's memory

A model that reviewed the design found it. 32 clients each sent a 1 MiB `InventoryReply` with 524,000 empty runs every 4 s, and the member grew from 27 MB to over 1 GB.

**Cause.** `wire.Decode` unmarshaled before any count was checked, and each 2-byte entry allocated a struct. `HeadersReply`, `RecordsPage` and `VoterState` also allocated 61 to 69 MiB before `Validate` refused them. The event queue charges only a frame's size.

**Fix.** `Decode` counts the list entries of any message first, nested ones included, and allows 512 plus one for each 16 bytes. An empty run is now invalid too. A fixed limit of 8,192 fields was rejected: a 16 KiB frame would still decode to 600 KB, and the event queue holds 16 such frames per peer. A first version also counted scalar fields, and so refused the longest honest inventory.

**Cost.** Each frame's tags are read twice. The densest honest list, an inventory, has 22 bytes per entry.

**Test.** `TestDecodeRefusesDenseListsWithBoundedMemory` covers every list of every message type, and failed for those four. `TestDecodeAcceptsTheLongestInventory` guards the limit.
