# H34: a follower exited after a timeout

A model tester found this bug.

## How it showed

When a timeout expired while a reply was being handled, as after a pause, `list --follow` exited with "reply is inconclusive".

## Cause

`tryPeers` returned the attempt's internal error instead of the timeout, and a follower retries only `ErrUnavailable`.

## Fix

It returns the cause of its context.

## Cost

None.

## Test

`TestTimeoutDuringAReplyIsReportedAsSuch` fails without the fix.
