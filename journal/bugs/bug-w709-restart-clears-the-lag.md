# W709: a restart cleared the archiver's lag and its alert

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** The archiver restarts while the store or the network fails. It was ready again.

**Cause.** The lag started at zero.

**Fix.** An unknown lag is reported as the whole window, and `/readyz` replies 503.

**Cost.** The alert's condition holds briefly at each start.

**Test.** `TestLagFallsOnlyOnEvidence`.
