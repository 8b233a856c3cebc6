# S25: the token of a sole publisher could not be revoked

**Found by** a model tester, on real processes.

**How it showed.** At a sole publisher, `token revoke default` failed with `unknown_token`. At its successor the command succeeded, but the lost token worked again once the first publisher was restored.

**Cause.** A sole publisher's token had no entry, and a revocation covers only entries.

**Fix.** Every publisher's token is recorded.

**Cost.** A network with one publisher and no customers now also writes the token table: a few bytes in each round with a submission, and one row every 256 rounds while it is idle.

**Test.** `TestRevocationCoversTheTokenOfASolePublisher`.
