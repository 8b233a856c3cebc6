# H717: a large submission got no reply while the committee kept changing

**Found by** a model tester of the write path, on real processes.

**Trigger.** Registry changes follow each other faster than one entry is published. It got no reply in two retention windows, and blocked its namespace.

**Cause.** An entry starts again in each term, and the end of a term also cleared the time of its first release.

**Fix.** The limit of three quarters of a window counts the time of all terms. Since that is 13 days by default, the eighth restart without a newly counted entry also fails the request, with `queue_full`.

**Cost.** Such an entry still cannot be published until the changes pause.

**Test.** `TestSubmissionThatEachTermRestartsIsRefused`.
