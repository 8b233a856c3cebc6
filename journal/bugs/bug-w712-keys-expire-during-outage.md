# W712: After an outage, a running standby published a retry twice

Found by a model tester who followed earlier reports' leads. The active publisher died between a commit and its acknowledgement, and the quorum was down for 80 minutes. The client's first acknowledgement then named a second copy.

## Cause

A key expired 75 minutes after its commit by the process's uptime. Only the scan of a new process left out the time without certificates.

## Fix

Keys, renewals and the wait for a lost round now age by one `chainClock`, which advances with each counted round by the scan's rule. The wait for a lost round had the same fault.

The cost is that an outage also prolongs that wait, and keeps a key bound to its bytes for longer.

Tests: `TestOutageDoesNotAgeTheKeysOfARunningPublisher`, `TestOutageDoesNotEndTheWaitForALostRound` and `TestKeysOfAStandbyAgeWithTheRoundsThatItReads`.

## Keys during a wait for durability

A model tester of this fix found a second way, which L721's fix had opened. While a large member was down for 85 minutes, rounds committed and the client's retries got `reduced_durability`. The key expired meanwhile, and the entry was listed twice.

A retry of an entry that was committed with reduced durability now renews its key in a round, as a slow batch does, if the key is over five minutes old. Such a retry waits for one commit. A client that pauses for over an hour between two attempts is still not covered.

Test: `TestEachReplyWithReducedDurabilityStartsTheRetryWindowAgain`.
