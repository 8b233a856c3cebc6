# S40: an empty base lost the tokens and revived a revoked one

## Trigger

A model tester showed it on seven real processes. Create a token, reset the operator's token, wipe the publisher but keep its old token file, and rotate with `--base-round none`. The revoked token then published, and the valid operator's token and the customer's got 401, although every voter had the log.

## Cause

An empty base had no checkpoint, and so named no log. The publisher started a new one with its token file, and the voters replaced theirs.

## Fix

The base is a checkpoint without rounds that names the proven log.

The alternative was to keep the log only if a member shows a proof, so that a wholly wiped network needs no `--discard-tokens`. It was rejected: members' proofs are replaced by any base, so a second recovery before the next commit would have lost the log again. Silence proves nothing, and `status` names the flag.

## Test

`TestEmptyBaseKeepsTheTokenLog`, and the second iteration of `TestEmptyBaseResumesPublishingAfterAllStoresAreWiped`.
