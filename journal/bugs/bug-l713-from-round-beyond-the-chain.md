# L713: `--from-round` beyond the chain stored nothing and stayed ready

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** The flag stays in a service while a base restarts the chain, or its value is mistyped.

**Cause.** The flag applied to every chain, and a start beyond the checkpoint counted as complete.

**Fix.** A record shows under which configuration the flag was first applied, and a later base or launch limits it. While it is beyond the next round, every attempt fails with a warning and the lag is unknown. An exit would rest on the word of nodes that may be behind.

**Cost.** The archive stores that record, and an archiver whose `--from-round` is still in the future is not ready until the chain reaches it.

**Test.** `TestFromRoundConcernsOnlyTheChainThatHasIt`.
