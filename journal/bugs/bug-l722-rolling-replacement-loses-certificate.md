# L722: A rolling replacement of disks lost a certificate

Found by a model tester who checked a record of requests against the promises. With the publisher gone, half of a certificate's holders got new disks while the others were down. They reported `missing_column_count` 0 without it, so the operator went on, and the last copy was lost.

## Cause

A survey for a certificate ended after replies from half of the round's sources, or from 16. Those included members that never held it, and the other wiped holders. A search also ended after a day.

## Fix

The replies that end a survey depend on what the node knows.

| The round | The survey ends without the certificate after |
|---|---|
| Counts by the node's proof | Replies from every source in one pass. It is repeated until then. |
| Is undecided, and this or an earlier start has missed it | Replies from all holders, or denials from most of them or from 16. A holder that is searching too gives no denial. |
| Any other | The earlier rule |

A certificate that arrives late also repeats the survey for the proof. A new round gets a survey once it counts and two attempts have failed.

## What failed

The second rule for every undecided round made nodes that restart together wait for each other's denial while one holder was down, which blocked the first checkpoint of an upgrade. So the rule applies only to missed rounds.

A wiped node that restarted again then took the downloaded rounds for its own, and used the earlier rule. A second model showed that in the test. Storing the missed range at the end of the catch-up was not enough, because a crash before that, or a failed write, lost it.

So the commit of the first new header now stores an open range first, and fails if it cannot. The end of the catch-up closes the range, and repeats a failed write. An unreadable range stands for all rounds.

## Cost

The count stays 1 while the only copies may be at absent nodes. If the certificate is lost, that lasts until every source is up or removed. Each pass asks all sources, at least every 64 intervals. A start that has missed rounds writes two more states, and any other start none.

Test: `TestNodeIsIncompleteWhileOnlyAbsentHoldersHaveACertificate`, which fails after its second restart without the stored range.
`TestNodeThatCrashesDuringItsCatchUpIsIncompleteWithoutACertificate` fails without the open range.
