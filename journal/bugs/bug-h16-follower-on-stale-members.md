# H16: a follower stayed on three stale members

A model tester found this bug.

## How it showed

A follower and three members were cut off, and only the follower's link returned. It printed nothing for 120 s.

## Cause

Queries prefer connected peers, and three answers decide the newest header.

## Fix

If that header is two intervals old, by its release time or since the client first saw it, up to six random other members are asked. After a search without a result, the client waits an interval.

## Cost

While no rounds are released, one call in each interval takes up to 2 s longer.

## Test

`TestClientLooksBeyondItsStalePeers` failed before the fix.
