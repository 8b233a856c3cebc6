# H720: one malformed index stopped the lists of all namespaces

A model tester found this in release 0.6.0 when it rechecked [S14](bug-s14-malformed-index.md), and showed it on real processes with a changed publisher.

**Trigger.** The publisher signs one round with a malformed index directory. Every list, page and archiver stopped there, unless it had `--skip-lost`.

**Cause.** S14's fix took such a round for lost, although its bytes are verified and no later attempt can read more.

**Fix.** Every index now has a defined list of entries: the valid records under a valid directory, and otherwise none. A reader of one namespace's records and an archive that reads all agree on it.

**Cost.** An entry that only a malformed part names is silently in no list, like one that the publisher leaves out. An index of an unknown version has no entries either, so a new version needs a new peer protocol and archive format. An entry beside an invalid record is listed, but has no certificate document.

**Test.** `TestNetworkAndArchiveAgreeOnMalformedIndexes` and `TestMalformedIndexHasNoEntries`.
