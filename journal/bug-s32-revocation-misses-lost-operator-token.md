# S32: `token revoke default` missed a token of a lost round

## Found

A model tester showed it on real processes. The revocation was confirmed while the round with a standby's token was unreadable. After the round and the standby returned, that token got 200.

## Cause

The fix for [S29](bug-s29-lost-token-outlives-revocation.md) gave a term and a round only to customers' entries.

## Fix

Operators' entries have them too, at about 13 bytes each.

## Limits

If a publisher announces the secret while no node supplies its earlier entry, it is recorded as a new one, because nothing tells the two apart. It is revoked once the active publisher gets that entry, unless it is a chosen secret and the publisher key was rotated in between.

## Test

`TestRevocationOfDefaultCoversTheOperatorTokenOfALostRound` fails without the fix. Its case in which the round stays lost is expected to fail.
