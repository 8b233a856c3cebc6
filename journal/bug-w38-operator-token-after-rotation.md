# W38: A stopped publisher's token was refused after a rotation

A model tester showed this on real processes. The active publisher answered it with 401 until its owner returned.

## Cause

Its hash depended on the publisher key.

## Fix

The hash no longer does; see [S3](bug-s3-rotation-revives-operator-token.md).

## Test

`TestOperatorTokenKeepsItsStateAcrossAKeyRotation` fails without the fix.
