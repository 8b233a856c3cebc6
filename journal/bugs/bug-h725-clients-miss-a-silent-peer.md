# H725: Clients miss a paused publisher or the end of an event stream

The first part is fixed, and the others are open. A model listed it from the journal and the manual, where it is the remainder of [P28](bug-p28-probe-waits-in-pool.md), [W72](bug-w72-silent-end-of-events.md) and [P201](bug-p201-retransmissions-pass-the-mtu-check.md).

A Go client whose submissions fill its HTTP transport's connection limit waited for a paused publisher until its context ended. An event stream ends unnoticed after an eviction or an outage of about 15 minutes. A session can stall after its path's MTU has fallen.

## Cause

The probe of the publisher used the caller's transport, where it waited behind the submission. The reader of a stream sends nothing, and so gets no reset. Retransmissions, which are smaller, can pass the check of the MTU.

## Fix

A probe that has only waited in the pool is repeated through a copy of the transport without `MaxConnsPerHost`. Each waiting submission can thus open one connection beyond the limit while it probes. A transport inside the caller's own `RoundTripper` cannot be copied, and keeps the old behavior.

A server cannot tell a reader that it has dropped a connection which delivers nothing, so the reader of a stream needs a read timeout above the heartbeat's 15 s.

## Test

`TestSubmissionAtAConnectionLimitNoticesAPausedPublisher` covers the fix, and its case with a wrapped transport is expected to fail. The other two depend on the kernel's timers and on an overloaded machine, and have no deterministic test.
