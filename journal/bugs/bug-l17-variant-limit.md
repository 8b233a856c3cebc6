# L17: with over four variants of a round, an accepted one became unrecoverable

**Found by** a model that read the documents. One model tester showed it with a mock publisher. Another showed that four honest failovers suffice to keep a member from storing the acknowledged round.

**Cause.** A node kept the first four headers of a round number, whatever their terms and whichever was the chain's.

**Fix.** Beyond four, a node still stores a header whose term is higher than all stored ones, or that a stored header names as its parent. The store allows four per term and 16 per configuration.
A certified header is stored beyond every limit, and a node seeks the certificate of each header that exceeds four. Voters certify one header per term, which bounds those.
Evicting a variant was rejected, because the logs are append-only and the evicted one may have been accepted.

**Limit.** A hostile publisher can still fill the limit and forge the seal of an uncertified variant (`bug-w44-forged-seal.md`).

**Cost.** A hostile publisher can make a node store 16 variants of a round instead of 4. It could already use that space by signing more rounds.

**Test.** All three cases of `TestMemberWithManyOtherVariantsStoresThatOfTheChain` failed without the fix. Both unchanged reproducers passed once.
