# W736: a retry with a replaced token is published twice, and alt-DA merges equal puts

**Found by** models that read the manual and the journal.

**Trigger.** `publish` fails, and is repeated with a replaced token or on another host. Or a batcher puts equal bytes twice within an hour, and means two entries.

**Cause.** The client stores its keys by token, because it does not know a token's namespace. An alt-DA put has no key, so one is derived from its bytes.

**Fix.** A new customer's token starts with 16 hex digits that are a hash of its namespace and network, and the client stores its keys under those. The token that replaces it therefore finds them, and no other customer's does.

**Open.** The operator's token, and the customers' tokens of earlier releases, have no such prefix. Another host does not have the stored key. Keys that all tokens share would give one customer's key to another, whose command would then delete it. A second put cannot be told from the retry of one whose reply was lost. An explicit key avoids all of these. The keys that releases 0.4.0 and 0.5.0 wrote into a round that is then lost remain untested.

**Test.** `TestRepetitionWithAReplacedTokenHasTheKeyOfTheFailedCall` covers the fix. `TestRepetitionWithAReplacedOperatorsTokenHasTheKeyOfTheFailedCall` and `TestTwoAcknowledgedPutsOfEqualBytesAreTwoEntries` are expected failures.
