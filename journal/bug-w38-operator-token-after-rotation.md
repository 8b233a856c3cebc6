# W38: A stopped publisher's token was refused after a rotation

A model tester showed this on real processes. The active publisher answered it with 401 until its owner returned.

## Cause

Its hash depended on the publisher key.

## Fix

The hash of a generated token no longer does; see [S3](bug-s3-rotation-revives-operator-token.md). Admitting it at once caused [S26](bug-s26-leaked-key-keeps-operator-token.md), so it gets a retryable 503 until its publisher has the new key.

## What remains

A token that the operator chose is still refused until its publisher returns. A verifier that the new key alone can check without the old one, and that is already in the chain, is one that everybody can check, which is [S24](bug-s24-guessable-operator-token.md).

## Test

`TestOperatorTokenKeepsItsStateAcrossAKeyRotation` fails without the fix. `TestChosenOperatorTokenKeepsItsStateOnceItsPublisherReturnsAfterAKeyRotation` shows what remains.
