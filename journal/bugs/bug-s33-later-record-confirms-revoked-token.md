# S33: a record from after a loss confirmed a revoked token

## Found

A model tester showed it on real processes, also on 81e0f60. The rounds that created and revoked a token were lost without a usable snapshot, and the publisher was restored. Once the first round returned, the token published again.

## Cause

A reader trusts a record's count of revoked tokens if its table starts before the lost round, because its author then seems to have read that round. A publisher that had given the round up still named such a start, if an older revoked token had not been written again.

## Fix

After an unread round, the publisher writes the whole table again. Until the table starts after that round, its records carry the highest count, which confirms nothing.

A model tester showed a second way on real processes with members of 81e0f60. If the round with the new copy of the table was lost too, a later record confirmed the returning token. A publisher that has left a round unread now also writes the size of its table, in `token_count`. A reader with more entries revokes the tokens that no readable round has held since the table's start, unless a snapshot has them. The tester's script got 200 before this change, and 401 after it.

## Cost

A lost round costs one further copy of the table. A record has up to 3 more bytes, which 81e0f60 ignores. After both losses, a valid token whose newest entry was lost is revoked too.

## What remains

A record that 81e0f60 wrote after a loss still confirms such a token until this version writes one. No exact fix is possible, because nothing in that record shows the loss.

The sizes are equal if the second lost round also created a token that the reader lacks, so the returning token is then still confirmed. Two stricter readers were built: one distrusts the record after each lost round before the table's start, and one compares a checksum of the table instead of its size. Both refused that token. In unit tests without snapshots, both also revoked valid tokens after a single loss, which they survive today, so both were dropped. The checksum fails `TestLostCreationRevokesNoOtherToken`.

## Test

`TestRecordFromAfterALossConfirmsNoReturningToken` and `TestRecordFromAfterTwoLossesConfirmsNoReturningToken` fail without the fixes. The second also has the expected failure for equal sizes, and `TestRecordOfAnEarlierReleaseFromAfterALossConfirmsNoReturningToken` that for a record of 81e0f60.
`TestRecordWithoutATokenCountFromAfterTwoLossesConfirmsNoReturningToken` is the one for a record of 2a4cf5b, which has no `token_count`.

## Closed

[The token log](../decisions/token-log.md) replaces the mechanisms above. No round holds a token, and no token file enrolls itself.
