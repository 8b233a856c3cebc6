# W54: `sample` called certified data not certified

A model tester found this bug.

## How it showed

When the samples filled the client's downlink for over 15 s, all verified, but no certificate was found.

## Cause

Requests for certificates and headers have fixed timeouts, and waited in the same queue as the columns.

## Fix

A reader's queries for anything but columns go before the queued columns, in their own order.

## Cost

Queued columns wait for those replies.

## Test

`TestHeaderRequestOvertakesQueuedSamples` failed before the fix.
