# H725: Clients miss a paused publisher or the end of an event stream

Open. A model listed it from the journal and the manual, where it is the remainder of [P28](bug-p28-probe-waits-in-pool.md), [W72](bug-w72-silent-end-of-events.md) and [P201](bug-p201-retransmissions-pass-the-mtu-check.md).

A Go client whose submissions fill its HTTP transport's connection limit waits for a paused publisher until its context ends. An event stream ends unnoticed after an eviction or an outage of about 15 minutes. A session can stall after its path's MTU has fallen.

## Cause

The probe of the publisher uses the caller's transport, where it waits behind the submission. The reader of a stream sends nothing, and so gets no reset. Retransmissions, which are smaller, can pass the check of the MTU.

## Test

`TestSubmissionAtAConnectionLimitNoticesAPausedPublisher` is expected to fail. The other two depend on the kernel's timers and on an overloaded machine, and have no deterministic test.
