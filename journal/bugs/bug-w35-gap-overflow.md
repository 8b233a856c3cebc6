# W35: `list` failed for old rounds after 4,096 gaps

**Found by** a model that read the journal and the documented assumptions. A publisher in a restart loop adds a gap each time.

**Cause.** A checkpoint holds 4,096 gaps. A further one displaced the oldest, and with it the description of all earlier rounds, retained or not.

**Fix.** While 2,048 gaps are unexpired, the publisher ends each further gap more than 1/2,048 of two windows after the last one. The oldest has then expired before the limit is reached. No format changes.
`not_acknowledging` names the round that ends the wait.

**Rejected, by reasoning.** Refusing further gaps would stop publishing for weeks. Merging gaps would retract acknowledged rounds. A higher limit only postpones the overflow.

**Cost.** In that state, each interruption pauses acknowledgements for up to 127 rounds, or 26 minutes. Gaps that 81e0f60 added beyond the 2,048th are not spaced, and can still be displaced early.

**Tests.** `TestFrequentGapsDisplaceNoRetainedRound` failed without the fix. `TestGapsAtTheHighestAllowedRateDisplaceOnlyExpiredOnes` checks the bound and the pause over six windows.
