# S27: a returning standby revives a token of given-up rounds

## Found

A model found it on real processes. A launch from backups, or a key rotation with `--base-round`, gave up the round that had created a token. The operator checked `token list`, or revoked the name. A standby then returned with its disk, and the token worked again.

## Cause

The standby kept its table, found that the chain lacked the token, and sent it to the active publisher, as it does for a token of a lost round. A revocation names only the hashes that the active publisher knows.

## Fix

The stored table now names the last checkpoint that it reflects. If a scan of a later term contradicts that round, and another publisher has continued the chain, the valid tokens that the chain lacks are deleted. Revocations stay. The publisher that continues the chain keeps its table as before, since that is the one that the operator checks.

- A standby that was absent so long that no scan reaches that round already withheld such tokens, and revokes them when it leads.
- A table of 81e0f60 names no checkpoint. It is treated the same way after any launch or key rotation, if the chain's table is readable.
- The active publisher takes tokens only from a sender that has read its term. A round number was compared before, which the given-up chain could satisfy.

## Cost

If a rotation or launch gives up any of a standby's rounds, and the publisher that continues the chain has lost its disk, the standby no longer restores tokens whose rounds are lost or have expired. They must be created again.

## Test

`TestReturningPublisherRevivesNoTokenOfGivenUpRounds` and `TestTokensOfASenderThatHasNotReadTheCurrentTermAreIgnored` fail without the fix. `TestPublisherThatContinuesTheChainKeepsTheTokensOfGivenUpRounds` covers the other side.
