# P708: a gateway aborted an upload that progressed

**Found by** a model that reviewed the design, on real processes.

**Trigger.** The path to the publisher carries 20 kB/s with a queue of 8 s. After 48 s the caller got `unavailable`.

**Cause.** The gateway had its own copy of the client's test for a silent publisher, which counted only answered probes. Those time out behind the upload.

**Fix.** Both use `failover.Progress`, which also counts transferred bytes and a shrinking send queue.

**Cost.** The gateway notices a paused publisher up to a third of its timeout later.

**Test.** `TestUploadContinuesWhileItProgressesAndProbesFail`.
