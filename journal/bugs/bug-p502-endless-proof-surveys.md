# P502: with short rounds, a full-custody node never became complete

The record check found this on real processes with 250 ms rounds. In two runs, restarted nodes had all their columns, but reported `missing_column_count` 1 for another 48 and 80 s. The first was wrongly put down to the overloaded host.

**Trigger.** A full-custody node or a publisher starts while commits take longer than the round interval. It then reports `backfilling`, which the upgrade procedure waits for, and asks its peers for proofs without a pause.

**Cause.** A starting node surveys up to 16 sources for the proof of the newest round that it holds. When a survey ended, the next began for the round that was newest by then. That round never had a proof yet.

**Fix.** A further survey covers only the rounds that a backfill has required meanwhile. Later ones are live, and the periodic request obtains their proofs.

**Test.** `TestNodeBecomesCompleteWhileCommitsOverlapLaterRounds` failed before the fix. In that simulated network, the node was never complete with a release every 200 ms or less, and always with one every 300 ms.
