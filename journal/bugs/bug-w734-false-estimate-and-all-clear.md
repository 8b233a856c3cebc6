# W734: A stuck backfill promises "about 1s", and a restart shows an all-clear

Open. A model tester found it in the dashboard of a devnet.

- A member that could download nothing said "about 1s left" for over a minute, in the dashboard and in `status`.
- A member that restarted while 8 of 12 nodes were dead showed green margins for about 2 s, and reported the loss again only after 27 s.
- The seal margin was green while a lost quorum left 30 rounds pending.
- A member was shown the operator's remedies, with one sentence twice.
- The sticky caption hid the focused column.
- An uncertified round opened after 4 s, without its samples and with a raw error.
- A recovered publisher stayed listed as failed for 3.5 minutes, in one of three tries.
- A publisher said "healthy" for its first minutes, although its disk was too small for the window.

## Cause

Until a backfill has received something, `estimateTime` in `internal/protocol/backfill` assumes the rate of the downlink, however long nothing arrives. `DescribeBackfill` prints at least one second. The other faults were not traced.

## Test

`TestBackfillWithoutAPeerEstimatesNoImmediateEnd` is expected to fail. The other faults have no test.
