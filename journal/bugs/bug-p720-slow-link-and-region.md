# P720: an S3 archive was unreadable over a slow link, or outside us-east-1

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** A read at 600 kbit/s, or a bucket in another region without `AWS_REGION` and `s3:GetBucketLocation`.

**Cause.** Sixteen blocks were requested at once, each with 30 s in total. The S3 library follows no redirect to another region.

**Fix.** The timeout counts time without progress. The blocks that are requested ahead start at none, and follow the speed of the replies. A redirect's region is adopted.

**Cost.** A new reader needs about five round trips to reach its full speed. An entry that takes over a minute is still downloaded twice.

**Test.** `TestSlowReplyOrContentIsNoStall` and `TestRedirectNamesTheRegion`.
