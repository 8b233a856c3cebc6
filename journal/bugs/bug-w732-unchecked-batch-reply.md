# W732: a gateway passed on a batch's references unchecked

**Found by** a model that read the manual; a model tester of the clients showed it on real processes.

**Trigger.** A proxy in front of the publisher swaps two references. The caller got them with status 200.

**Cause.** The gateway treated a batch as opaque bytes.

**Fix.** It decodes its copy of the batch, and compares the length and digest of each entry with the reply.

**Cost.** The gateway decodes and hashes each batch once.

**Test.** `TestReplyToABatchMustNameItsEntries`.
