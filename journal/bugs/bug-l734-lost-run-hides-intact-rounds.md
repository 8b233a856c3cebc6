# L734: intact rounds after a run of lost ones expired unarchived

A model tester found this on real processes, with a window of 210 s.

**Trigger.** Many consecutive rounds are lost. The archiver passes them in steps that double, so its last step also defers intact rounds. It reached those only after about one retry for each lost round. If lost rounds alternated with readable ones, the steps never doubled.

**Cause.** The deferred ranges were retried in the order of a queue, each after a backoff. Every write reset the step.

**Fix.** A range that ends just before a stored round is retried first, so a bisection finds the end of the run. A read that has timed out needs no backoff. A write of n rounds divides the step by n.

**Cost.** While rounds are lost, the archiver requests one of them all the time. Intact rounds within a run still take one timeout for each lost round around them.

**Test.** `TestIntactRoundsAfterARunOfLostOnesAreFoundByBisection`.
