# P25: a default nginx withheld the event stream

A model tester found this bug.

## How it showed

A client behind the proxy received nothing from `/v1/events` in 90 s.

## Cause

nginx buffers responses unless they opt out.

## Fix

The stream has `X-Accel-Buffering: no`.

## Cost

None.

## Test

`TestEventStreamDisablesProxyBuffering` failed before the fix.
