# S29: a token of a lost round outlives the revocation of its name

## Found

A model tester named it as a lead after [S27](bug-s27-standby-revives-given-up-token.md), and a unit test confirmed it. It was not run on real processes. A token's round is lost without a usable snapshot. The operator creates the name again, and later revokes it. The round or a publisher with the old table returns, and the first token works again.

## Cause

A revocation names only the hashes that the active publisher knows.

## Fix

A token is revoked if a later token of its name is. The creation times give that order, but only for a token that precedes another valid one of its name in the chain, or that no counted round holds. A new token's creation time is never before that of a known one of its name.

## Limits

The first token still works if the publishers' clocks reverse the two creations, which are at least the 2 minutes of the loss timeout apart. It then appears in `token list`, and a second revocation ends it. Conversely, a replacement that an earlier release dated before its predecessor is revoked if its rounds are lost, and must be created again.

## Test

`TestTokenOfALostRoundDoesNotOutliveTheRevocationOfItsName` fails without the fix. `TestReplacementFromAPublisherWithAnEarlierClockStaysValid` covers the other side. `TestRevocationOfANameDoesNotDependOnThePublishersClocks` passes with a clock that is 1 minute behind, and is expected to fail with 10 minutes.
