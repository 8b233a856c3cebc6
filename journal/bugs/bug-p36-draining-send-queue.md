# P36: `publish` gave up on an upload that was still advancing

**Found by** a model that tried a lead on real processes. On a link of 16 kbit/s with a queue of 5 s, `publish` ended with "has not answered for 1m0s". At 64 kbit/s with two URLs, it took 178 s instead of 108 s.

**Cause.** The fix of [H17](bug-h17-silent-publisher.md) counted only reads of the body as progress. The kernel had taken the rest of the body, and the probes timed out behind it.

**Fix.** On Linux, a send queue that shrinks counts as progress too.

**A closed window.** The connection's user timeout also ended a receive window that stayed closed for 30 s, or 70 s with one URL. On real processes, `publish` with two URLs thus failed after three attempts through a proxy that read 2 kB/s. The timeout is now 5 minutes while the window is closed and the peer's kernel answers every window probe, and that call succeeds with one upload. No timeout at all would let a stuck proxy hang the call.

**Cost.** The kernel probes a closed window ever more rarely. A flow that was dropped 50 s into such a wait was replaced after 63 s instead of about 30 s.

**Tests.** `TestDrainingSendQueueIsNotTakenForAPause` and `TestSlowProxyDoesNotEndAnUploadWithSeveralURLs` failed before the fixes.
