# W48: A cut-off publisher answered a valid token with 401

A model tester showed this on real processes. A token that the successor had just created reached the old publisher within about 2 s of the takeover.

## Cause

The publisher counted its lease from the last commit, but voters count it from the last heartbeat.

## Fix

An unknown token is final only if the request came before the release of the last committed round, plus a lease, minus a heartbeat period. A stalled publisher, which does not renew its lease, adds nothing. Any other request waits for the next commit, and gets 503 without one.

Answering 503 at once would do so for a sixth of every interval on a healthy network.

## Cost and limits

In that part of the interval, a 401 waits for the next commit.

## Test

`TestUnknownTokenIsRefusedOnlyWhileNoSuccessorCanExist` fails without the fix.
