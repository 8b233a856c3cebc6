# H49: a longer interval was refused while most members had not started

**Found by** a model tester, on real processes.

**How it showed.** `network update --round-interval` said that too few voters had answered, although the network was committing rounds.

**Cause.** It checked the registry's committee, which had not taken over.

**Fix.** It checks the acting committee, and the registry's only if that may have acted.

**Cost.** None.

**Test.** `TestLongerIntervalNeedsOnlyTheActingCommittee` fails without the fix.
