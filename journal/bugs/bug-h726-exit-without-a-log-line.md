# H726: nodes ended without a log line

A model tester once saw a member of 754bae65 end without a log line, and another saw three nodes end within 7 s, without a panic or a message of the kernel. Neither repeated, and a signal from another job on the shared machine is possible. The class of [H520](bug-h520-removed-source-crashes-a-member.md) may also remain.

**State.** Open. It has no test, because no trigger is known.
