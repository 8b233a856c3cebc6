# P36: `publish` gave up on an upload that was still advancing

**Found by** a model that tried a lead on real processes. On a link of 16 kbit/s with a queue of 5 s, `publish` ended with "has not answered for 1m0s". At 64 kbit/s with two URLs, it took 178 s instead of 108 s.

**Cause.** The fix of [H17](bug-h17-silent-publisher.md) counted only reads of the body as progress. The kernel had taken the rest of the body, and the probes timed out behind it.

**Fix.** On Linux, a send queue that shrinks counts as progress too.

**What remains.** The connection's user timeout also ends a receive window that stays closed for 30 s, or 70 s with one URL. A proxy that read 2 kB/s caused that with two URLs, and one that read 8 kB/s did not. To the client this is a stall of 30 s, and the call fails with a retryable error. `TestSlowProxyDoesNotEndAnUploadWithSeveralURLs` shows it, and is allowed to fail because it depends on the kernel. Without the user timeout, a dropped flow would hang the call again.

**Test.** `TestDrainingSendQueueIsNotTakenForAPause` failed before the fix.
