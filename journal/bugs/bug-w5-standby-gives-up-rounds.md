# W5: A partly cut-off standby gave up intact rounds

A model tester showed this on real processes. A standby reached 3 of 12 members for four minutes. After its later takeover it published a retry twice, and in two runs revoked every token.

## Cause

The loss timeout counted another publisher's commits, which say nothing about the standby's own connections.

## Fix

Only commits of the publisher's own term count. Tokens are likewise revoked after a loss only in the own term (see [S4](bug-s4-revocation-expires.md)).

## Cost and limits

If a round is really lost, its two minutes now start at the takeover.

## Test

`TestAnotherPublishersCommitsDoNotEndTheLossTimeout` fails without the fix.
