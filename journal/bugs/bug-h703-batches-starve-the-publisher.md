# H703: one customer's batches stopped all acknowledgements

**Found by** a model tester of the limits, on real processes.

**Trigger.** 256 clients of one token repeat refused batches of 100,000 entries. The publisher used all its cores, and another customer got no acknowledgement in 70 s.

**Cause.** Each refused batch was decoded and hashed to its end, because it might be a retry. Hundreds of runnable decoders delayed the event loop and the transport.

**Fix.** Decoders take turns, by token, on a part of the processors. An upload that the queue refuses continues only if the publisher knows its key. Otherwise the rest is discarded undecoded. See [the admission of submissions](../decisions/admission-of-submissions.md).

**Cost.** One token's uploads are decoded and hashed on a third of the processors.

**Test.** `TestRefusedBatchIsDecodedOnlyIfItsKeyIsKnown`, `TestOneTokenLeavesATurnForAnother`.
