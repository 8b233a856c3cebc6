# W716: `FetchAll` called retained data expired

A model tester passed a retained reference and then an expired one, with an archive. The call failed at the retained entry with `expired`.

**Cause.** The reads of headers and of parts run concurrently, and the first error canceled all others. The caller took it for the error of the first entry that it had not received.

**Fix.** An error stays with its header or part, and is returned once everything before it has been written.

**Cost.** A download with a failed part ends only after the parts before it, which is at most one timeout later.

**Tests.** `TestExpiryOfALaterReferenceDoesNotFailAnEarlierOne` and `TestFailureOfALaterPartDoesNotDropThePartsBeforeIt`.
