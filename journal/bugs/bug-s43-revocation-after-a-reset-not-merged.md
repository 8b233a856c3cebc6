# S43: a recovery dropped the revocations between two resets

## Trigger

A reset, a revocation, and then a recovery to an older log together with a second reset. The revoked token was valid again, although every voter had its revocation. Found by reading, and shown in the simulator.

## Cause

The merge stopped at the first reset, which has no signature. After the second, the revocation's signer was no longer the operator.

## Fix

The merge and the voters share one check, which admits resets.

A revocation that a single voter reports only after the operator's token has changed is still ignored. Taking it would let the thief of a revoked token revoke customers.

## Test

`TestRevocationBetweenTwoResetsIsTakenFromTheVoters`.
