# W224: a batch got references out of order from an earlier copy of itself

**Found by** a model tester, by reading the code. It was shown in virtual time only.

**Trigger.** A batch that spans rounds is sent again with its key after 75 to 80 minutes, when it is a new batch, and a term ends after its first round.

**Cause.** The runs of a batch expire up to five minutes apart. The search for what already counts found the new first run, and then the old later ones. The rest of the batch was thus acknowledged with entries that are listed before its start.

**Fix.** A run must not start before the end of the previous one.

**Test.** `TestBatchWhoseKeyHasExpiredTakesNoEntryOfItsEarlierCopy` listed 49 entries instead of 80.
