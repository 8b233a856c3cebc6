# P27: clients that waited for a full uplink lost their connections

A model found this bug through a failing test.

**How it showed.** In the simulator, 124 clients read from a node with 250 kbit/s. With 21 of 200 seeds, a client was disconnected before it had its column. Seven more bytes in an unrelated message made the test's own seed one of them.

**Cause.** A waiting client hears only the acknowledgments of its own keep-alives. The full uplink dropped those until the idle timeout. The node heard the client, so it sent no keep-alive.

**Fix.** The node sends a `Pong`, which is retransmitted, every 12 s to a client that waits for its turn. With that, 3 of the 200 seeds still fail, so this is a partial fix. Real sessions last 40 to 45 s without a packet, and the simulator's 30 s. It was not tried on real processes.

**Cost.** Each waiting client gets one small packet every 12 s.

**Test.** `TestSlowUplinkLeavesCapacityForRetransmissions` failed before the fix. `TestWaitingClientsKeepTheirConnectionsOnASlowerUplink` shows the remainder at 150 kbit/s, and is expected to fail.
