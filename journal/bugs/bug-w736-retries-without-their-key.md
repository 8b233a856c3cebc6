# W736: a retry with a replaced token is published twice, and alt-DA merges equal puts

**Found by** models that read the manual and the journal.

**Trigger.** `publish` fails, and is repeated with a replaced token or on another host. Or a batcher puts equal bytes twice within an hour, and means two entries.

**Cause.** The client stores its keys by token, because it does not know a token's namespace. An alt-DA put has no key, so one is derived from its bytes.

**Open.** No fix was tried. Keys that all tokens share would give one customer's key to another, whose command would then delete it. A second put cannot be told from the retry of one whose reply was lost. An explicit key avoids both. The keys that releases 0.4.0 and 0.5.0 wrote into a round that is then lost remain untested.

**Test.** `TestRepetitionWithAReplacedTokenHasTheKeyOfTheFailedCall` and `TestTwoAcknowledgedPutsOfEqualBytesAreTwoEntries` are expected failures.
