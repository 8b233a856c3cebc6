# P702: one customer's backlog kept all others out of a gateway

**Found by** two models, which reviewed the design and the earlier reports, on real processes.

**Trigger.** One token keeps 1,200 submissions open. Another customer's small submission got `too_many_submissions` for 40 s.

**Cause.** The gateway had one limit of requests and one of spooled bytes, in front of a queue with shares.

**Fix.** Both limits have a share for each token. See [the admission of submissions](../decisions/admission-of-submissions.md).

**Cost.** With several tokens a gateway can have 2,048 submissions and 2 GiB of temporary files, twice as much as before.

**Test.** `TestUploadsOfOthersDoNotKeepOutACustomer`, `TestEachKeyGetsItsShareBesideOneThatHasTheWholeLimit`.
