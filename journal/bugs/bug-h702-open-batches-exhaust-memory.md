# H702: open batches used unbounded memory

**Found by** a model tester of the limits, on real processes.

**Trigger.** 500 concurrent uploads of 100,000 entries, or 150 clients that read such a reply slowly. The publisher or the gateway grew to over 3 GiB.

**Cause.** A refused upload kept its table of entries without a charge. A reply was built as one text of 20 MB after the request had been released.

**Fix.** A batch's entries are charged to its token until its reply has ended, and the reply is written in parts. See [the admission of submissions](../decisions/admission-of-submissions.md).

**What failed.** Each upload first reserved the largest batch, so slow uploads of small ones kept out other customers (`TestSlowUploadsOfSmallBatchesKeepOutNoOtherBatch`).

**Cost.** One token can have 12 batches of the largest size open, where the queue took about 40. A further one waits for 15 s, and is then refused.

**Test.** `TestBatchBeyondTheMemoryOfItsTokenIsRefused`, `TestEntriesAreChargedUntilTheTicketIsClosed`. `TestWaitingRetriesAreBoundedForEachCustomer` has moved to the API, with the limit that it tests.
