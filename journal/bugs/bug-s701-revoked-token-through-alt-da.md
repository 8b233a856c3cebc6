# S701: a revoked operator's token published through `alt_da_address`

**Found by** a model tester of the write path, on real processes.

**Trigger.** A put begins before `token revoke default` and sends its body afterwards, or it reaches a standby that was down during the revocation. It got 200, and the entry was listed.

**Cause.** The API admits the operator's token from a table that may be stale, because the queue checks it again. The alt-DA route queued its input without the token's ID, and the queue takes ID 0 for always valid.

**Fix.** The route that checks the token also queues the input, with that token's ID. Since [S220](bug-s220-alt-da-behind-a-proxy.md), no route queues data without a token.

**Cost.** None.

**Test.** `TestRevocationRefusesARunningPut`.
