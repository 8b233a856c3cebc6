# S705: a publisher's backup yields the token that `token revoke default` creates

**Found by** a model that followed the leads of earlier reports. A node that started from a standby's earlier backup wrote the new operator's token into its file.

**Cause.** The new token is derived from the old one, the publisher key and a salt in the log, so that restored publishers find it.

**Open.** A restored publisher and a thief with its backup have the same files, so no derivation serves one and not the other. A random token would be known only to the publisher that made it, which [the token log's design](../decisions/token-log.md) tried and gave up, because a crash or a restore loses it. A second model examined a random token again, and did not build it. The recorded fault test and `TestRestoredTokenFileGetsTheReplacement` require a restored publisher to find the token, and a standby's alt-DA server would refuse its batcher after the next failover. Releasing the salt only to an elected publisher just delays the thief until an election. The thief also has the publisher key, and so can take the term and receive the token from clients. The manual therefore has that key rotated first, which does lock the thief out.

**Test.** `TestBackupOfAPublisherDoesNotYieldTheNextOperatorsToken` is expected to fail.

A model's review found that this rules out only a derived token. A random one is possible at a cost in availability, and is left to try. It also doubted that a thief would receive the token from clients, which use only their configured URLs.
