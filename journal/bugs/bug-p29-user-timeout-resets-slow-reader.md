# P29: a steady reader of 2 kB/s was reset

**Found by** a model tester on real processes (`steady_reader_is_reset.py`).

**Cause.** The fix of [P26](bug-p26-dead-event-streams.md) set `TCP_USER_TIMEOUT` on every connection. It also ends a receive window that stays closed for 30 s, and discards the send buffer.

**Fix.** Only event streams have the option.

**Cost.** As at 81e0f60, a reply that exceeds the send buffer still ends once the kernel has taken no byte of it for 30 s. The kernel reopens a large window only in large steps, so that can happen to a reader of 10 kB/s after a fast start.

**Test.** `TestNoConnectionHasAUserTimeout`. Since [W72](bug-w72-silent-end-of-events.md), event streams lack the option too.
