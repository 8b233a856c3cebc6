# W24: accepted rounds were reported as pending

A model tester found this bug.

**How it showed.** At its descriptor limit, or during read errors, a member answered `pending` for accepted rounds.

**Cause.** A failed listing, a failed read of the verdict and a withdrawn header all counted as an unknown round.

**Fix.** All three give 503 `backfilling`.

**Cost.** `GET /v1/rounds/{number}` has one more status code.

**Test.** `TestEachFailedFileOperationCostsOnlyTime` failed before the fix.
