# S29: a token of a lost round outlives the revocation of its name

## Found

A model tester named it as a lead after [S27](bug-s27-standby-revives-given-up-token.md), and a unit test confirmed it. It was not run on real processes. A token's round is lost without a usable snapshot. The operator creates the name again, and later revokes it. The round or a publisher with the old table returns, and the first token works again.

## Cause

A revocation names only the hashes that the active publisher knows.

## Fix

Each creation and revocation carries its term and round, and a revocation covers every token of its name with an earlier one. The active publisher applies that rule whenever it has read the chain or received another publisher's tokens. The term comes first because a launch can lower the round number. A token of an earlier release gets the time of the first round in which it is read, and is older than any revocation without one.

The first fix compared the creation times of a name's tokens. It failed if the clocks reversed them, and in the cases of [S30](bug-s30-standby-revives-token-of-revoked-name.md) and [S31](bug-s31-revocation-misses-replacement.md). It remains only for names whose revocations have no term and round.

## Cost and limits

A customer's entry has about 13 more bytes.

81e0f60 records no time with a revocation, and drops it from the entries that it writes again. For such a revocation the clocks still decide, and a lost replacement is not covered. That cannot be fixed, because 81e0f60 writes nothing when it revokes a name a second time. If a name is revoked, 81e0f60 then leads and creates it again, and all rounds with the new token are lost, that token is revoked and must be created again.

## Test

`TestTokenOfALostRoundDoesNotOutliveTheRevocationOfItsName` and `TestRevocationOfANameDoesNotDependOnThePublishersClocks` fail without the fix. `TestReplacementFromAPublisherWithAnEarlierClockStaysValid`, `TestGivenUpRevocationDoesNotCoverALaterTokenOfALowerRound` and `TestTokenOfAnEarlierReleaseIsAsOldAsItsRound` cover the other side.

`TestRevocationOfAnEarlierReleaseCoversALostReplacement` is expected to fail.

## Closed

[The token log](../decisions/token-log.md) replaces the mechanisms above. No round holds a token, and no token file enrolls itself.
