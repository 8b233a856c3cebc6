# P726: Many readers of one column delay its custodians

**Partly fixed.** A model found it in the simulator, with `colonnade-lab simulate scenarios/links/hot-column.toml --seed 1799577006`.

**How it showed.** 400 readers of one column raised its six custodians' wait from 0.8 s to between 1.3 and 3.1 s, and about 120 reads in a run got no answer.

**Causes.**

1. The fix of [H704](bug-h704-followers-lock-out-clients.md) evicted readers between two of their requests. A request that crossed the close was lost, and each replacement cost a handshake on a full link.
2. The dials that a custodian refuses take a quarter of its downlink. Rounds were still paced to all of it, so the router dropped chunks, and hedges added duplicates.
3. The crowd starts with the first round. 48 handshakes and their retransmissions then offer three times the downlink.

**Fix** of the first two. A node asks a client to close its connection, so no request crosses the close, and paces those replacements. The rate of refused handshakes is subtracted from the downlink.
The custodians' longest wait in rounds 2 to 6 is now 1.09 to 1.33 s in 19 of 20 rounds and 1.74 s in one, and no read in four runs is lost. [The decision](../decisions/hot-column.md) has the trace and what failed.

**Cost.** A first fix kept steady readers for a minute, which brought back H704 and was undone. Clients that flood a node with dials can halve its downlink estimate, at 80% of the rate that they subtract.

**Still open.** The round with which a crowd arrives takes 2.6 to 3.1 s at those custodians, so the scenario's p99 stays at 2.0 to 2.4 s. The eviction of a client that ignores `CloseRequest` can still cross a request.

**Tests.** `TestSteadyReadersLeaveCapacityForNewClientsAndLoseNoRequest` and `TestRefusedConnectionsLowerTheDownlinkWhileTheyArrive` fail without the fix. `TestCrowdThatArrivesWithARoundDoesNotDelayItsCustodians` is the expected failure.
