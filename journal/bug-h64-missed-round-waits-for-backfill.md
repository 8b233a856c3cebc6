# H64: a missed round stayed pending until other members had backfilled it (partly fixed)

**Found by** a model tester, which raised all members' custody from 8 to 14 columns on limited links. A member that had missed a round accepted it after 146 s, when the limit ended, and after 3.7 s without the rise.

**Cause.** The survey and the connected majorities of [W44](bug-w44-forged-seal.md) expected every column that a peer advertises now. A seal implies only those that it advertised at the round's release.

**Fix.** Records do not show those: a rise rewrites the custody history for all retained rounds. But every custody contains the 8 columns of the minimum.
A peer that stores those now passes the survey, and counts as a custodian only of the columns that it stores. W44's file has the cost against a hostile publisher.

**Tests.** `TestMissedRoundDoesNotWaitForAddedColumnsInASmallNetwork` and `TestMissedRoundDoesNotWaitForAddedColumnsInASurvey` fail without the fix.

## What remains

A peer that joined after the round, lost its disk or has a full disk replies like one from which the publisher withheld the round, and its record does not show when it joined.
While such peers are half of the connected custodians of most columns, or over three quarters of a survey, a returning member keeps the round `pending`. Their backfill ends the wait. Ignoring their replies would undo the fix for W44.
`TestMissedRoundDoesNotWaitForMembersThatJoinedLater` is expected to fail.

A fix that has not been tried: an inventory reply says that the round precedes the peer's own first round, and the poll does not count that peer.
