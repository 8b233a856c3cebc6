# S33: a record from after a loss confirmed a revoked token

## Found

A model tester showed it on real processes, also on 81e0f60. The rounds that created and revoked a token were lost without a usable snapshot, and the publisher was restored. Once the first round returned, the token published again.

## Cause

A reader trusts a record's count of revoked tokens if its table starts before the lost round, because its author then seems to have read that round. A publisher that had given the round up still named such a start, if an older revoked token had not been written again.

## Fix

After an unread round, the publisher writes the whole table again. Until the table starts after that round, its records carry the highest count, which confirms nothing. The format is unchanged.

## Cost and limits

A lost round costs one further copy of the table. A record that 81e0f60 wrote after a loss still confirms such a token until this version writes one, because nothing in it shows the loss.

A model tester showed a second way on real processes with members of 81e0f60. If the round that holds the new copy of the table is lost too, a later record confirms the returning token, because the reader compares the table's start only with the newest lost round.

A reader that distrusts the record for each lost round before the table's start was built. It refused that token. In a unit test without snapshots, it also revoked a valid token that survives today: a run of lost rounds held the token's newest entry, and the rounds before and after it were readable. The reader has the same inputs in both cases, and the second needs fewer faults, so the change was dropped. Telling them apart needs a new field in the record.

## Test

`TestRecordFromAfterALossConfirmsNoReturningToken` fails without the fix. `TestRecordOfAnEarlierReleaseFromAfterALossConfirmsNoReturningToken` is the expected failure for a record of 81e0f60, and `TestRecordFromAfterTwoLossesConfirmsNoReturningToken` that for a second loss.
