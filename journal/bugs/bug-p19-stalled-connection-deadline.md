# P19: a stalled datagram connection lost its deadline

A model that reviewed the design found it with a unit test. It was never seen on real processes.

**Cause.** After two timeouts, an acknowledgment of a packet that held only an acknowledgment emptied the flight but did not end the stall. A stalled connection sends no bulk data, and an empty flight has no timeout.

**Fix.** A stalled connection with an empty flight sends a ping.

**Cost.** One small packet in that state.

**Test.** `TestStalledConnectionKeepsItsRetransmissionDeadline`, the reviewer's test, failed before the fix.
