# W24: accepted rounds were reported as pending

A model tester found this bug.

**How it showed.** At its descriptor limit, or during read errors, a member answered `pending` for accepted rounds.

**Cause.** A failed listing, a failed read of the verdict and a withdrawn header all counted as an unknown round.

**Fix.** All three give 503 `backfilling`.

**Cost.** `GET /v1/rounds/{number}` has one more status code.

**Test.** `TestEachFailedFileOperationCostsOnlyTime` failed before the fix.

**After a quarantine.** A model tester saw an accepted round as `pending` without a header once its unreadable log had been renamed. Such a round now gets `backfilling` too (`TestQuarantinedRoundMayHaveAVerdict`).
Once backfill has stored its header again, it is `pending` until it is sampled again, as after a deleted log: the node no longer has the columns or the verdict. Answering 503 there too was rejected, because it would hide the state of up to 256 new rounds in the same segment.

**At the end of a quarantine.** The store deletes a salvaged log before the node has read its newest header again. In between, an accepted round above the node's newest one was `pending`. A stored verdict now counts there too, unless its header is superseded or revoked (`TestAcceptedRoundAboveTheMachinesNewestIsNotPending`).
