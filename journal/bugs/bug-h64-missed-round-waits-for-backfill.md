# H64: a missed round stayed pending until other members had backfilled it (fixed)

**Found by** a model tester, which raised all members' custody from 8 to 14 columns on limited links. A member that had missed a round accepted it after 146 s, when the limit ended, and after 3.7 s without the rise.

**Cause.** The survey and the connected majorities of [W44](bug-w44-forged-seal.md) expected every column that a peer advertises now. A seal implies only those that it advertised at the round's release.

**Fix.** Records do not show those: a rise rewrites the custody history for all retained rounds. But every custody contains the 8 columns of the minimum.
A peer that stores those now passes the survey, and counts as a custodian only of the columns that it stores. W44's file has the cost against a hostile publisher.

**Tests.** `TestMissedRoundDoesNotWaitForAddedColumnsInASmallNetwork` and `TestMissedRoundDoesNotWaitForAddedColumnsInASurvey` fail without the fix.

## Peers that joined later or lost their stores

Such a peer replied like one from which the publisher had withheld the round.

**Fix.** An inventory reply carries the sender's first round. For an earlier round, the peer counts as a custodian only of the columns that it stores. A survey replaces it instead of counting it for the round, and can draw it again from the directory, so its backfill still ends the wait.
A first version redrew neighbors first, and stayed `pending` with 179 of 192 members wiped.

**Cost.** A reply has one more integer, which earlier releases ignore.

**Tests.** `TestMissedRoundDoesNotWaitForMembersThatJoinedRoundsLater` and `TestMissedRoundDoesNotWaitForWipedMembersInASurvey` fail without the fix. On real processes, 6 of 9 members were wiped and could not backfill. A returning member accepted after 5 s with the fix, and not within 30 s without it (one run each).

## What remains

A peer whose disk was full, that was restored from a backup, or that joined within about an interval of the round still counts against it, and so does any peer of an earlier release that lacks it.
While such peers are half of the connected custodians of most columns, or over three quarters of a survey, a returning member keeps the round `pending`. Their backfill ends the wait. Ignoring every peer that lacks the round would undo the fix for W44.
`TestMissedRoundDoesNotWaitForMembersThatJoinedLater` is expected to fail.

A fix that has not been tried: a reply also says that the sender's writes fail, or that its store is a copy.

## Closed

A returning member verifies the round's certificate, so it no longer depends on what its neighbors store: [decisions/receipts.md](../decisions/receipts.md). A round without a certificate needs a publisher, and a quorum of voters that have backfilled it. Promise 5 counts the others as down.
