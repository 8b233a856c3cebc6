# H18: `publish` gave up at the start of a failover

A model tester found this bug.

## How it showed

A long submission retried one reset connection. When the publisher died over a minute later, the command exited after 0.3 s.

## Cause

One deadline, set at a term's first failure, limited both the retries and every later search for an active publisher.

## Fix

Each search has the whole timeout. Retries within one term have their own budget, of which one attempt uses at most half. Renewing the deadline after every long attempt was rejected: with long round intervals, a publisher without a quorum would be retried forever.

Publishers that failed in turn renewed the deadline without end, so a call now also ends after failures in eight terms.

## Cost

A failing publisher is tried at least three times.

## Test

`TestEarlierRetryDoesNotShortenTheWaitForAFailover` and `TestPublishersThatFailInTurnEndTheCall` failed before the fix.
