# P61: a publisher's early chunks were dropped with its connection

**Found by** a model tester, by reading the fix of P6, and shown in the simulator.

**Trigger.** A full-custody node gets chunks from the publisher before their header. The publisher's connection ends, and the header then comes from another peer.

**Cause.** The chunks had stayed in the buffer, but only the messages of connected peers were replayed.

**Fix.** A publisher's chunks are replayed in either case.
