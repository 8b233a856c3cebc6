# W1: `alt-da` returned a truncated input as complete

A model tester found this bug.

## How it showed

Behind a default nginx, a read that failed after its first part gave a well-formed 200 with 26,976 of 1,000,000 bytes.

## Cause

nginx forwards requests as HTTP/1.0, where closing the connection ends a body of unknown length. The command set no `Content-Length`.

## Fix

It sets the length from the reference. All other responses already had one, except the event stream and profiles.

## Cost

None.

## Test

`TestTruncatedInputIsDetectableOverHTTP10` failed before the fix.
