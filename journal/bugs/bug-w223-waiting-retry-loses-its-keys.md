# W223: a batch's first entries were listed twice after its retry had waited in the queue

**Found by** a model tester, by reading the code. It was shown in virtual time only.

**Trigger.** A failover interrupts a batch. Its retry comes within the hour, but waits behind other data of its namespace until 75 minutes have passed. A further failover then makes the client send it again.

**Cause.** Only the first submission of each namespace had the keys of its counted entries renewed.

**Fix.** Every queued submission has.

**Test.** `TestRetryOfABatchKeepsItsFirstEntriesWhileItWaitsInTheQueue` listed 49 entries instead of 40.
