# L722: A rolling replacement of disks lost a certificate

Found by a model tester who checked a record of requests against the promises. With the publisher gone, half of a certificate's holders got new disks while the others were down. They reported `missing_column_count` 0 without it, so the operator went on, and the last copy was lost.

## Cause

A survey for a certificate ended after replies from half of the round's sources, or from 16. Those included members that never held it, and the other wiped holders. A search also ended after a day.

## Fix

The replies that end a survey depend on what the node knows.

| The round | The survey ends without the certificate after |
|---|---|
| Counts by the node's proof | Replies from every source in one pass. It is repeated until then. |
| Is undecided, and was not stored at the start | Replies from all holders, or denials from most of them or from 16. A holder that is searching too gives no denial. |
| Any other | The earlier rule |

A certificate that arrives late also repeats the survey for the proof. A new round gets a survey once it counts and two attempts have failed.

## What failed

The second rule for every undecided round made nodes that restart together wait for each other's denial while one holder was down, which blocked the first checkpoint of an upgrade. So a wiped node that restarts again, and has no proof that decides the round, still uses the earlier rule.

## Cost

The count stays 1 while the only copies may be at absent nodes. If the certificate is lost, that lasts until every source is up or removed. Each pass asks all sources, at least every 64 intervals.

Test: `TestNodeIsIncompleteWhileOnlyAbsentHoldersHaveACertificate`.
