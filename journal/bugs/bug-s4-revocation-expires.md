# S4: A revoked token worked again after a window without a quorum

A model tester showed this on real processes. A token was revoked while the standby was down. Uncommitted rounds then moved the retention window past the last committed table. The standby took over, and admitted the token.

## Cause

Only an unreadable round counted as possibly holding a revocation. An expired one did not.

## Fix

The keeper records the newest counted round that it has not read, for any reason. The doubt ends when later rounds hold every valid token again, or a later record shows that no revocation is missing. If it remains at the start of the publisher's own term, the unconfirmed tokens are revoked and logged.

Revoking at the end of each scan, as before, would be wrong: a standby that starts from an old proof would revoke every token of a healthy network.

## Cost and limits

After such an outage and failover, valid tokens must be created again too. While tokens exist, the table is stored at every commit, so that a plain restart has no unread rounds.

## Test

`TestExpiredRoundsRevokeOnlyTheTokensThatNoLaterRoundConfirms` fails without the fix.

A stored table also claimed every change up to its round, even if rounds were lost then. A returning round could so bring back a token whose revocation was still lost. A token that is new to the table now lowers that claim; see `TestReturningRoundDoesNotReviveATokenWhoseRevocationIsStillLost`.
