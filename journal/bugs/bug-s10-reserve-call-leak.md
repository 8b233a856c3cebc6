# S10: a relay leaked memory on each `reserve` call

A model that reviewed the design found it. A member repeated the call on one connection, and the relay grew by about 40 MB a minute.

**Cause.** `handleReserveCall` registered a `context.AfterFunc` on the connection for each call.

**Fix.** It registers one per session. The transport's other `AfterFunc` calls run once per connection or are stopped.

**Cost.** Nothing.

**Test.** `TestRepeatedReserveCallsRetainNoMemory`. Before the fix, 50,000 calls retained 99,985 objects.

The reproducer now also fails if the relay exits or stops answering.
