# P70: a slow hub lowers another hub's downlink estimate

**Found by** a model, from a failure of `TestSlowHubStaysWithoutChildrenAfterOneRetry`. It exists at `baseline` too.

**Trigger.** One of three full-custody nodes advertises 1 Gbit/s and has 25 Mbit/s. In the simulator, with 32 members and seeds 2 to 16, an honest hub estimated 24 to 173 Mbit/s after 30 s in 5 of 15 seeds (6 of 15 at `baseline`). Without the slow hub, every estimate was 1 Gbit/s.

**Effect.** The misled hub expects a round to take 4.4 s instead of 0.4 s. The slow hub delivers over half of its share by then, so it is not rated late. With seed 11 it stayed a parent through round 6, the last one run.

**Cause, by reading.** A probe draws its peers by their advertised rates, so the slow hub gets much of the burst.

**Closed.** A burst is now also timed without the ends in which only one or two peers send, and the higher rate counts ([link-state](../decisions/link-state.md)). `TestSlowHubLowersNoDownlinkEstimate` passes for seeds 2 to 30, and the test above no longer excludes misled hubs.
