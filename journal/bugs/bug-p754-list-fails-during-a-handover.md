# P754: a list failed at once during a handover

**Found by** `scripts/promise-check`, once in 647 lists, while volunteers were admitted and no node was down. `list` printed its entries, and failed after a second with "only 0 of the 22 voters confirmed the newest checkpoint".

**Cause.** This is inferred from that message. Between the grants for a new committee and its first commit, no publisher holds a term, and no voter's reply counts. The confirmation of [W707](bug-w707-stale-nodes-end-a-list.md) asked each node once.

**Fix.** If voters have granted a later term of another committee, it asks them and the publishers again until its timeout.

**Cost.** A list whose publisher has died in a handover fails only at that timeout.

**Test.** `TestConfirmationOutlastsAHandover` fails without the fix.

**What remains.** The next run had one such failure, with 5 of 22 voters, just as a key rotation spread. Voters that lack the reader's base do not count, and are not asked again. Retrying for them too is left to try. `TestConfirmationOutlastsTheSpreadOfAnUpdate` is expected to fail.

By a model's reading, `findLackingGroup` could dereference a reply that the retry drops between its two reads of it. That was not reproduced, and `GetIsRestarted` would prevent it.
