# P27: clients that waited for a full uplink lost their connections

A model found this bug through a failing test.

**How it showed.** In the simulator, 124 clients read from a node with 250 kbit/s. With 21 of 200 seeds, a client was disconnected before it had its column. Seven more bytes in an unrelated message made the test's own seed one of them.

**Cause.** A waiting client hears only the acknowledgments of its own keep-alives. The full uplink dropped those until the idle timeout. The node heard the client, so it sent no keep-alive.

**Fix.** The node sends a `Pong`, which is retransmitted, every 12 s to a client that waits for its turn. With that, 3 of the 200 seeds still fail, so this is a partial fix. Real sessions last 40 to 45 s without a packet, and the simulator's 30 s. It was not tried on real processes.

**Cost.** Each waiting client gets one small packet every 12 s.

**Test.** `TestSlowUplinkLeavesCapacityForRetransmissions` failed before the fix. `TestWaitingClientsKeepTheirConnectionsOnASlowerUplink` shows the remainder at 120 kbit/s, and is expected to fail. It also requires no disconnection at 150 kbit/s, which holds for most seeds but not all.

## Keep-alives in one burst

A larger record in an unrelated change made the test fail with 147 of 150 seeds, against 9 of 150 at 754bae65. The node sent its keep-alives to all 119 waiting clients in one step, so the router dropped those at the end of the burst each time.

| Change | Failing seeds |
|---|---|
| Keep-alives spread over their period | 28 of 60 |
| Also sent through the scheduler | 17 of 60 |
| Through the scheduler, without the spread | 94 of 100 |
| Both, and a fifth instead of an eighth of a reply's time left for retransmissions | 1 of 60 |

The last is in use, and failed 5 of 60 seeds after later changes. It slows clients' reads by about 6% on uplinks where a chunk takes over 50 ms. The remainder stays open.

## A saturated uplink at 150 kbit/s

The case of 150 kbit/s had passed by chance: 8 of 24 seeds failed, and the fix of [P748](bug-p748-retransmission-storm-behind-short-queues.md) made the test's seed one of 12. The router's queue holds about one packet, and replies, retransmissions and keep-alives saturated the link. Clients timed out, or their connections were blocked for a minute and the node closed them.

Below 240 kbit/s, a reply now leaves a third instead of a fifth of its time for retransmissions. That halves the drops, from about 20,000 to 10,000, and the reads take 11% longer. A half gave no fewer failures.

| Failing seeds at 150 kbit/s, including failures while the clients connect | A fifth | A third |
|---|---|---|
| Seeds 1 to 24 | 12 | 4 |
| Seeds 101 to 124, not used for the choice | 7 | 4 |

At 250 kbit/s, none of the second set fails. `TestWaitingClientsKeepTheirConnectionsOnASlowerUplink` fails without this change. It can still fail after an unrelated one, because the remainder is open.
