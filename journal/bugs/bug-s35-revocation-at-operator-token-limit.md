# S35: a revocation succeeded without effect at the limit of operators' tokens

## Found

A model tester showed it on real processes. After 512 runs of `token revoke default` with one publisher, or 128 with four, the next one reported success, but the active publisher's token kept working.

## Cause

The table holds at most 1,024 entries for operators' tokens, and a publisher admits its own token unless an entry revokes it.

## Fix

At that limit, the command still revokes the recorded tokens, but fails with `too_many_tokens` and names the remedy. The limit is now documented.

## Test

`TestRevocationOfDefaultFailsIfTheTableHasNoRoomForAnOperatorsToken` fails without the fix.
