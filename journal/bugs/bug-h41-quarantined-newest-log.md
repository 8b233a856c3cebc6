# H41: rounds that returned from a quarantine stayed invisible

A model tester showed this on real processes.

**How it showed.** All nodes restarted while reads of their newest log failed for 10 s. Each copied its log back, but kept `latest_round` 0. Accepted rounds were `pending`, and no publisher was elected until another restart.

**Cause.** A node read the store's newest header only at its start, after the log had been quarantined. No peer could supply a newer one.

**Fix.** `headers.Syncer` reads that header again on each `core.StoreChanged`. A publisher ignores the rounds of its own terms there, because it stores a round before its release.

A review of the time before the log returns found three more faults:

- An accepted round above the node's newest one was `pending`. It now gets `backfilling`. The quarantined index tells it from a round that is not released yet.
- A publisher key rotation chose a base before the committed checkpoint, which would have revoked acknowledged rounds without a prompt. It now also asks members without a header for their checkpoints, and refuses.
- The publisher's status blamed the voters' disks. It now names the round whose header it awaits.

No publisher can equivocate or reuse a committed number meanwhile. Terms and checkpoints are in the votes, not in the logs, and a candidate is not elected without its checkpoint's header.

**Cost.** None on an intact store.

**Tests.** `TestNetworkResumesOnceTheLogsThatAllNodesQuarantinedAtTheirStartAreReadable`, `TestStoreChangeRevealsTheNewestHeaderUnlessItAwaitsItsRelease`, `TestRotationRefusesABaseBeforeACommittedRound` and `TestRotationDoesNotTakeVotersWithoutLogsForANewNetwork` fail without the fix.
