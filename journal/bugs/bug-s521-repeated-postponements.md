# S521: one member's repeated reservations could occupy a hub's event loop

A model tester found this by reading. No release had it, and it could only delay rounds.

**Trigger.** A member reserves one chunk thousands of times in a `ChunkControl`, each time 1 ms later. The rate limit charges 2 bytes for an entry, so it allows over a million.

**Cause.** Each entry postponed the delivery, which searches the queue of all deferred deliveries. At a hub with 192 members, a message of 44 kB with 11,000 entries took 27 ms, and a home link carries 70 of those a second.

**Fix.** A delivery is postponed once, which is all that an honest receiver asks. The same message takes 0.3 ms (one run each).

**Test.** `TestDeliveryIsPostponedOnlyOnce` failed before the fix.
