# W66: publishers of two releases refused each other's operator token

A model tester showed this on real processes. It was caused by the fix of [S3](bug-s3-rotation-revives-operator-token.md).

**How it showed.** After an upgraded standby had held a term, a publisher of 81e0f60 answered its token with a final 401. After a rollback, the upgraded publisher refused the other's token too.

**Cause.** 81e0f60 keeps one entry for each publisher, and revokes the others. It can check only the HMAC entry. An upgraded standby announced its new entry, which revoked the HMAC, and a publisher that was rolled back revoked its own new entry.

**Fix.** A new entry is encoded with its publisher's ID inverted, so 81e0f60 leaves it alone, and publishers announce the HMAC again. A token file that is replaced under 81e0f60 revokes only the HMAC entry, so that revocation also applies to the new entry.

An upgraded leader also ignored the announcements of 81e0f60, so that such a standby's replaced token stayed valid and its new one was refused. It now records them, and writes HMAC entries while such a publisher is connected.

**Cost.** One more entry for each secret while both releases run.

**Limit.** An upgraded leader cannot relate a new entry to an HMAC that was never recorded. If a token file is replaced in the same restart that rolls its publisher back, the old token can stay valid until that publisher is upgraded again, or until `token revoke default`.

**Tests.** `TestOperatorTokensWorkWhileBothReleasesLeadInTurn` and `TestOperatorTokenIsReplacedUnderALeaderOfTheOtherRelease` fail without the fix. `TestRollbackRevivesNoRevokedOperatorToken` guards S3.
