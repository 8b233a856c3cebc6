# W85: a request failed at once while its node was being dialed

**Found by** a model that read the fetch engine in search of the cause of [W84](bug-w84-first-proof-ends-search.md). It has been shown only with mock nodes.

**Cause.** A query joined another query's dial of more than 400 ms only if the link had capacity for a new dial. Otherwise it failed with "cannot connect", although the node was up. A search for a checkpoint then left that node out.

**Fix.** Joining a pending dial needs no capacity.

**Cost.** If the node is down, such a query fails when the dial does, as it already did with spare capacity.

**Test.** `TestRequestWaitsForAPendingDialWhileOtherDialsUseTheCapacity` failed in 10 of 10 runs without the fix.
