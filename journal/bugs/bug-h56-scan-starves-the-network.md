# H56: a forged round number made busy nodes stop answering

**Found by** a model that ran `TestRecoveryFromAMisusedPublisherKey` under CPU load. The key rotation failed, because as few as 0 of 5 members answered. Other members got its update up to 27 s late.

**Cause.** A header of round 2^40 makes backfill scan four retention windows, about 6,000 pages at an interval of 1 s. Each page's job starts the next one. Finished jobs overtake the network's events, and a step of over 250 µs ended its run before any of those. On a busy machine the next job had always finished by then, so the node read no message during the scan.

The rotation also gave the members a single attempt of 3 s to send the base round.

**Fix.** The event loop handles at least one waiting network event after each finished job. The rotation asks silent members again for up to 30 s, as it does for the voters' quorum.

**Cost.** The packets of a long step are written one network event later.

**Tests.** `TestChainOfJobsDoesNotStarveTheNetwork` and `TestBaseRoundIsRequestedAgainFromMembersThatMissedOnePoll` failed without the fix. The end-to-end test is unchanged.
