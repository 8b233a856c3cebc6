# P743: A round that is never sealed blocks its namespaces

Open. A model found it in [the runs of `throughput/2mb-faults`](../runs/faults-at-peak-load.md), where four to six rounds after a withheld one are nearly empty.

At an interval below 6 s, the namespaces with an entry in that round start no further entry from 6 s after its release. That lasts until the round is given up after about 30 s, or a standby takes over. Their submissions can fail with the retryable `not_certified` meanwhile.

**Cause.** A namespace's entries count in order, so a round with a later entry requires the stalled one. A stalled round is given up only in favor of one that does not require it, and its dependents are wasted. `maxPipelineTime` therefore ends the pipelining after 6 s.

No fix was tried. A shorter timeout would also give up rounds that are only slow.

Test: `TestNamespacePublishesBesideARoundThatIsNeverSealed` expects the failure.
