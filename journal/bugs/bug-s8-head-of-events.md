# S8: `HEAD /v1/events` occupied a connection and a stream

A model tester found this bug.

## How it showed

Later requests on the connection got no answer, and 64 such requests used up the event streams for good.

## Cause

The GET route also serves HEAD. net/http discards the body of a HEAD response, so no write ever failed and the handler never returned.

## Fix

The handler returns after the headers. No other handler writes without end.

## Cost

None.

## Test

`TestHeadOfTheEventStreamReleasesItsConnection` failed before the fix.
