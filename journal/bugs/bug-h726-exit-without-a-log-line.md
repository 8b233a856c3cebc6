# H726: nodes ended without a log line

A model tester once saw a member of 754bae65 end without a log line, and another saw three nodes end within 7 s, without a panic or a message of the kernel. Neither recorded the exit status, and neither case repeated.

**Causes.** A model read every path that ends a node. A panic or a fatal error prints to standard error, and a failed run prints its error. Three paths printed nothing:

| Path | Now |
|---|---|
| A write to standard error after its reader has gone raises SIGPIPE. Nodes that share a pipe die one by one, each at its next log line. | The node keeps running. |
| SIGHUP, as from a closed terminal or session. | The node stops in order, unless it was started under `nohup`. |
| SIGKILL. | Only the parent can report it. |

`node stopped` now names the signal. Gateways, alt-DA servers and archivers handle both signals in the same way. Which path the two observations took cannot be established.

The class of [H520](bug-h520-removed-source-crashes-a-member.md) is a panic, so it does not explain them.

**Cost.** None.

**Tests.** `TestServiceOutlivesTheReaderOfItsLog` and `TestHangupStopsAServiceWithACause`.
