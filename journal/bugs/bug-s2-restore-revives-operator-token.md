# S2: A restored backup revived a revoked operator token

A model tester showed this on real processes. After `token revoke default`, a standby was restored with its old token file and took over. The token published and created tokens there.

## Cause

A publisher trusted its token file before the table.

## Fix

The chain decides about a publisher's own token too. Submissions and token changes carry the token's ID, and are checked again once the chain is read. A publisher that finds its token revoked writes a new one into the file.

Refusing the token without replacing the file would lock the operator out until a restart. Exempting the revoking publisher's own token would leave a shared token valid. Neither was built.

## Cost and limits

`token revoke default` now also ends the active publisher's own token, so programs that hold a copy need the new one. Until a restored publisher has read the revocation, the token still opens its local routes, such as profiles.

81e0f60 also revoked the active publisher's own entry, but kept accepting that token at that node alone. The upgrade ends this and replaces the token, as a run on real processes confirmed. Keeping it would revive a revoked token. A run that replaced the token file, as that release's manual says, kept its new token.

## Test

`TestRestoredTokenFileAdmitsNothingThatTheChainHasRevoked` and `TestRevokedOperatorTokensAreRefusedAndReplacedAlsoAfterARestore` fail without the fix.
