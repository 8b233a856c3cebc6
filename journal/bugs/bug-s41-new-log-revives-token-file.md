# S41: a new log made a revoked token file valid, and revoked a new reset

## Trigger

`network update --rotate-publisher-key --discard-tokens --reset-operator-token` printed a new token that got 401, while the old one kept publishing (real processes). The same happened to a reset before an upgrade's import. After a discard, or the loss of all stores after a reset, a publisher whose file had missed a revocation made that token valid again (simulation).

## Cause

The first entries trusted the file, and revoked every reset of the configuration, because a lost log may have revoked those. The file is as doubtful as they are, and a reset after the loss is not doubtful at all.

## Fix

A reset that no base or launch has followed is applied after the first entries. Without one, a publisher that knows of a lost log draws a new token. If its file is read-only, `status` reports `token_file_refused`; that wait had no problem code before.

The test also showed that a term could append and store entries under the update that ends it, which made the stored log look newer than a discard. The keeper now stops at the update.

A reset before a new network's first launch still counts as one of a lost log, so the publisher's file has the token then.

## Test

`TestResetThatPrecedesTheFirstEntryNamesTheOperatorsToken`, `TestNewLogRevivesNoTokenFileThatTheLostLogMayHaveRevoked` and `TestTokenFileThatMayBeRevokedStartsNoLog`.
