# W32: An unreadable round lost retry keys and tokens

A model tester showed this on real processes. A round of reduced durability became unreadable, and the publisher lost its disk. After two minutes it published a retry again, and answered a valid token with 401.

## Cause

A round that was given up was treated as empty, and never read again.

## Fix

Until that round's retry window has passed, the publisher refuses every submission that repeats no known one, and answers unknown tokens with 503. It reports the stall, so a standby that has the keys takes over. It repeats the failed read every second, and reads the chain again if that succeeds.

A token cannot be recovered once every copy of its round and every publisher's disk are gone. Voters could store the table and report it at elections, but that adds up to 8,192 entries to the vote and to each election, and a second source of truth. It was not built, so this part stays open: create such tokens again. `TestTokenSurvivesTheLossOfItsRoundAndOfEveryPublishersDisk` is marked as expected to fail.

## Review

A second model left the lost token open, and built nothing either. The loss needs a round that is unrecoverable, before the table is written again within 256 rounds, and the loss of every publisher's disk.

- A further copy of the token is not enough, and neither is a token that carries its own signature. The lost rounds may also have revoked it, and admitting it would break promise 6.
- So the copy would have to be committed by the voters with each change, and read at each election. That changes the checkpoint and the vote, which voters of 81e0f60 could not sign during a rolling upgrade.
- Confirming a creation only with full durability would leave small networks without tokens.

The second design is possible, with a capability and a migration. The present behavior refuses a valid token, and loses no data.

## Cost and limits

After such a loss, new data is refused for up to an hour.

## Test

`TestLostRoundHoldsBackSubmissionsUntilItReturns` fails without the fix.

The tester's script expected an acknowledgement within 400 s of a permanent loss. It now checks for those 400 s that no reply is a second reference or a 401, then returns the round, and requires the first reference and a working token. The old program fails that version too.
