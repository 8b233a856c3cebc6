# W704: unelected headers replaced acknowledged rounds by number

A model tester of the guards found this. A mock with the publisher key pushed an empty header of a higher term for each number. Members served and accepted those by number, and `audit` skipped the real rounds.

**Cause.** The store and the reader took the newest header's ancestors for the chain, and `audit` skipped every round with several headers.

**Fix.** At a counted number, the checkpoint selects the variant in the store, in `Reader.ReadHeader` and in `audit`. Most members hold no proof of the last rounds, so one that gets a higher term's header for a settled number fetches the proof. If the newest header lies below the checkpoint's round, a candidate continues from that round's header.

Refusing such headers on arrival was rejected: the rule would need their ancestry, and a node with an old proof would still store them. Preferring a sealed variant was rejected because the key can sign seals.

A model tester of this fix hid a round with one header whose parent exists nowhere: every node held the round before it as unproven, for good. A header that does not count now says nothing about the counted rounds, and the search for a parent within a gap ends.

**Cost.** A read by number of a round with several headers also reads the checkpoint. Until the next checkpoint, the key can still replace rounds that are not acknowledged yet.

**Tests.** `TestCheckpointSelectsTheVariantsThatItCounts`, `TestUnelectedHeadersReplaceNoCountedRound` and `TestReadByNumberAndAuditSelectTheCountedHeader`.
