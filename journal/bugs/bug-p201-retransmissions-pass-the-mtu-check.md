# P201: retransmissions can pass the MTU check after an address change

**Trigger.** The path's MTU falls by a few bytes, and the machine is overloaded. `TestVerificationClosesOnlyTheSessionWhoseMTUFell` failed 3 of 600 runs, with 120 processes of 16 threads on one core. In each, a logging build showed that all three queries had crossed the narrowed path. In 19 further runs the first one or two had.

**Cause.** Presumably each full packet had an acknowledgment frame, which its retransmission lacks, so that the latter fits. No packets were captured. The session then stays open until the black-hole detector closes it.

**Attempt.** One query of 4,500 bytes instead of three of 1,500 failed 1 of 1,440 runs. It was discarded: it is no proof either, and on an uplink of 0.2 Mbit/s the queries of 30 sessions would exceed their timeout (computed, not run). A fix needs a probe of a fixed size that is never retransmitted.

**Open.** The test is unchanged, and shows the bug in those rare runs. No deterministic test exists.
