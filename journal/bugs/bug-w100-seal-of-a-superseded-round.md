# W100: a node without the seal did not count an accepted, superseded round

**Found by** a model tester as a lead, and then shown on real processes.

**How it showed.** A publisher of 81e0f60 sealed a round in a partition, a member accepted it, and a failover superseded it. The round's holders then died. After the upgrade, that member reported `data_lost`. The full-custody node lacked 120 of the round's columns, but showed a `missing_column_count` of 0 and no loss.

**Cause.** A superseded round [counts](bug-w57-abandoned-round-counts-as-missing.md) only at a node that has its seal, verdict or certificate, and no node requested the seal of a superseded round.

**Fix.** After a start, or after it backfills or samples such a round, a node requests the seal three times from all connected members. The existing poll of one peer at a time would rarely find the few that have it.

**Cost.** A failover that abandons rounds with data, and each start while those are retained, adds three small requests per connection and batch of rounds.

**Limit.** A node that is connected to no member with the seal at that time leaves the round out until its next start. To that node, the round looks like any abandoned one, and counting those was W57.

**Test.** `TestSupersededRoundIsMissingIfAnyPeerHasItsSeal` fails without the fix.
