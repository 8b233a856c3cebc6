# P709: `publish` ignored the second gateway, and did not resend a pipe

**Found by** a model that reviewed the design, and a model tester of the clients, on real processes.

**Trigger.** The first of two gateways is paused during a submission, or the connection to the only URL is reset while the input is a pipe. The command failed, although the network worked.

**Cause.** Only a higher term counted as a successor, and all gateways report the same. A pipe was streamed without a copy.

**Fix.** After its silence timeout, the client accepts another URL with the same term. It does not switch earlier, because probes also go unanswered behind a slow upload. A pipe is copied while it is sent, and a failure of that copy only prevents the second attempt.

**Cost.** A pipe uses up to 16 MiB of memory, and a temporary file for the rest.

**Test.** `TestSilentGatewayIsReplacedByOneWithTheSameTerm`, `TestStreamIsResentFromItsFirstByte`.
