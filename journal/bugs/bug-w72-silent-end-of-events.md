# W72: an event stream ended silently after an outage of over 30 s

**Found by** a model tester on real processes (`tcp_outage.py --case=events`). After an outage of 40 s, the reader got no event, end or error for 150 s.

**Cause.** The user timeout of [P26](bug-p26-dead-event-streams.md) dropped the socket while the link was down. A reader sends nothing, so it never got a reset.

**Fix.** Streams have no user timeout. A 65th stream evicts the one whose client has acknowledged nothing for longest, if that is 30 s or more. The manual now names the heartbeat.

**What remains.** As at 81e0f60, an outage beyond the kernel's retransmission limit of about 15 minutes ends a stream unnoticed, unless the reader has a read timeout or TCP keep-alive. So can an eviction.

**Tests.** `TestNoConnectionHasAUserTimeout` replaces `TestOnlyAnEventStreamHasAUserTimeout`, which required the cause. `TestStreamBeyondTheLimitEvictsOnlyASilentOne` covers P26.
