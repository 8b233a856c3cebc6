# T3: the simulator skipped product paths, and some changes had no test

**Found by** a model that read the journal and the tests.

| Gap | Fix |
|---|---|
| The simulator answers `standby` itself, and has no tokens, HTTP API, file-level restore or key rotation. | `TestRecordedRequestsKeepThePromisesThroughFaultsAndProcedures` runs these on the real binary. With the binary of 81e0f60 it fails, because revoked operator tokens keep publishing. It also fails if the chain has wrong retry keys. |
| A simulated connection sent a keep-alive after 15 s and ended after 30 s. The transport takes up to 30 and 45 s. | The model has the transport's upper bounds, with the shorter period for clients and behind NAT. |
| Only the simulator told a restarted publisher when it had released a withheld round. | The process runner does too. One run with such a restart had no violation with or without this change. |
| No pinned seed had a customer, and none checked that it reaches its faults. | `TestScheduleWithACustomerReachesItsFaultsAndKeepsThePromises` requires a failover, a new registry and a retry at another publisher. It is not a long test. |
| Eleven commits for overloaded links changed behavior and no test. | Four of their rules now have a test that fails without the rule: the window and the copies for a flooded peer, and two rules for a streak of probes. |

**What remains.** The older pinned seeds are fixed random schedules, and prove no particular fix. These commits still have no test of their own:
77ddc7d, fb63e22, 42d327a, 912c0ed, bd63310, 335a885, a9b7c95 and most of 5583e58. They tune timeouts and rates on slow links, and only the scenarios in `scenarios/links` measure them.
