# P12: a steady slow reader was disconnected

A model tester found this bug.

## How it showed

A local client that read 30 kB/s lost its connection after 4 of 9 MB.

## Cause

The kernel wakes a blocked writer only when a large part of the send buffer is free, which took longer than the stall timeout.

## Fix

A blocked write is repeated ten times in each stall timeout, and any accepted byte counts as progress. Unlike `TCP_NOTSENT_LOWAT`, this works on every system.

## Cost

A slower client can hold one of a route's 256 reads. Eviction at the connection limit is unchanged.

## Test

`TestSteadySlowReaderIsNotDisconnected` failed before the fix.
