# H50: `publish -` withheld its error while the pipe was idle

**Found by** a model tester on real processes (`idle_pipe_hides_error.py`). The command still ran 45 s after the publisher's refusal.

**Cause.** The fix of [L20](bug-l20-read-after-return.md) made every call wait for a running `Read`.

**Fix.** The wait is unbounded only for data that can seek, which a caller may rewind. For a stream it lasts at most a second.

**Cost.** A `Read` of a stream can outlast a failed call, and its bytes are discarded.

**Test.** `TestIdleStreamDoesNotHideARefusal` hung before the fix.
