# L732: `--base-round` selected a header of a chain that was given up

**Found by** a model tester on real processes. A recovery had given up certified rounds, and the new chain was still within their numbers when it lost its quorum. With exactly the `--base-round` that the command printed, the network switched back to the old chain. Acknowledged entries below that number left `list`, and with a key rotation became invalid. Naming a number that only the old chain had did the same.

**Cause.** The command took the number's only header, or its only certified one. After a lost quorum, that is the old chain's. The prompt compared only numbers.

**Fix.** Without `--base-hash`, headers that a base or a launch has given up do not count, and the remaining one must be an ancestor or a descendant of the last committed round. Otherwise the command refuses, and prints the hashes. With a hash of another chain, it asks about the rounds since the fork.

Simply taking the header on the committed chain was rejected, because a thief of both keys can commit a chain, and the operator then means the other one.

**Cost.** A base after the point at which a thief's committed chain forks, or at a number that a launch has reused and that is older than the last commit, needs `--base-hash`. The command reads up to 33 more headers.

**Test.** `TestBaseRoundSelectsNoHeaderOfAChainThatWasGivenUp`.

**A fork far back.** A model tester passed the hash of a chain that a launch had given up, 40 rounds later, and got no question, because the ancestry is followed for only 32 headers. The command now also asks if the members have a header of that number from after the launch. The same test shows it, and failed without that.
