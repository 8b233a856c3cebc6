# W99: a second restart ended the wait for a lost record

## Found

A model reviewer named it as a lead, and a model showed it on real processes with members of 81e0f60. A restored publisher lacked a lost round that created a token. It answered that token, and equal bytes with an unknown key, with 503. After another restart it published those bytes, and the token got 401, also for the whole minute after the round had returned. It was a regression of the fix for [H38](bug-h38-intact-disk-awaits-lost-round.md), and was never released.

## Cause

After the loss timeout, the token table is stored as complete. The next process took that as proof that its disk had the round's record, so it neither awaited nor probed the round.

## Fix

An unreadable round with only a record is always awaited. A stored table that covers it only saves the loss timeout.

A model tester then showed a regression: if one lost record returned shortly before another, the second was given up after one read, and the first one's valid token was revoked. A scan that finds an unknown token before a round that it skipped is now repeated with the loss timeout.

Storing the table as incomplete was not built. It would repeat the two minutes and the revocation of unconfirmed tokens at every start.

## Cost

A publisher that did apply the record, and restarts after it is lost on every node including its own, now awaits it too. For up to an hour, unknown tokens and equal bytes with an unknown key get 503. New bytes are not delayed.

## Test

`TestLostRecordIsAwaitedAfterASecondRestart` and `TestReturnedTokenAwaitsALaterLostRecordAfterASecondRestart` fail without the fixes.
