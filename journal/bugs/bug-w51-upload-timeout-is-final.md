# W51: An outage during an upload gave a final 400

A model tester showed this on real processes. The link to the publisher was down for 35 s during an upload, or the publisher was paused. `publish` exited with `400 bad_request` without a retry, and alt-DA passed the 400 on for a valid input.

## Cause

The server's own read timeout was reported like a truncated body.

## Fix

A timeout of any request body is now 503 `unavailable`, which clients retry. The error is made where the deadline is set, so it covers every route and the alt-DA server.

## Test

`TestStalledUploadGetsATemporaryError` fails without the fix.
