# H200: the scan after a forged round number still starved the network

This is the rest of [H56](bug-h56-scan-starves-the-network.md), and why `TestRecoveryFromAMisusedPublisherKey` failed on an overloaded host.

**Trigger.** A leaked key signs round 2^40, and the nodes have little CPU time. The key rotation then fails, because only 1 to 3 of 7 voters answer.

**Cause.** Each node scanned thousands of empty pages without a pause. That is inferred from the fix; no profile was taken.

**Fix.** The scan waits 20 ms after an empty page. A node with an empty disk thus needs that much longer per page to count what it lacks.

**Test.** On real processes, with all nodes and six loops of a transport test on one core, the unchanged test failed 5 of 5 runs before the fix, and passed 6 of 6 after it.
