# W93: a held request was published after its retry

## Found

A model tester showed it on real processes. A standby that was cut off held a customer's request without an idempotency key. The client timed out, and the leader acknowledged its retry. The leader died, and the standby published the first request too. 40 submissions had 57 to 78 entries.

## Cause

The check of the token waits for the election with the body unread, so the server misses the closed connection. An upload without a submitter is dropped if the same bytes were acknowledged since, but "since" counted from the end of the upload.

## Fix

It now counts from the arrival of the request. If a round was committed while the request waited unread, and the same bytes were acknowledged since its arrival, it gets a retryable 503 even if its connection seems open. A submitter that is alive and meant a second copy repeats it. Requests with a caller's key are not affected.

Relying on the closed connection alone still listed 51 to 58 entries with larger submissions on tmpfs, because they were packed before the server noticed it.

## Test

`TestHeldRequestIsNotPublishedAfterItsRetry` fails without the fix.
