# H6: one failed UDP read disconnected a process

A model tester found it. After one `recvmmsg` error, from `ss -K` or an injected ENOMEM, a member had no peer until its restart, and logged nothing.

**Cause.** quic-go closes its transport for good on any read error that is not marked as temporary.

**Fix.** The socket that QUIC reads now logs the error, waits 10 ms and reads again. Only a closed socket and the read deadline reach quic-go. The retry is above the Linux socket, so it covers clients and all systems.

**Cost.** Nothing.

**Test.** `TestSessionsSurviveFailedSocketReads` fails batched and plain reads. Before the fix, the session ended.
