# T8: the checker missed the publisher's own copy

**Found by** a model's sweep at 92f34ff. Slow-link seed 1940194 reported an acceptance while most custodians of only 56 columns had stored the round. In fact 120 columns had such a majority.

**Cause.** A publisher's commit of its own round had no record, so the checker took its sampling as the evidence. In that schedule its disk filled up between the two, and the checker counted it as down.

**Fix.** The publisher raises a notice when that commit succeeds, and the history has an `own_commit` record. The rule still needs a durable copy before the first acceptance. A sampling remains evidence, for earlier histories.
The record is no `commit`, because it can precede the release, when the publisher must not serve the round yet.

**Tests.** `TestOwnCommitCountsAsThePublishersCopy` fails without the fix. It still requires the violation if the commit is missing, late, of another node or of another round. `TestOnlyAStoredRoundHasAnOwnCommit` checks the record.
The seed fails at 92f34ff, and passes there with this change alone. Later changes of timing had hidden it.
