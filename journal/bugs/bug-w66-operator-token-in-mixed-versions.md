# W66: publishers of two releases refused each other's operator token

A model tester showed this on real processes. It was caused by the fix of [S3](bug-s3-rotation-revives-operator-token.md).

**How it showed.** After an upgraded standby had held a term, a publisher of 81e0f60 answered its token with a final 401. After a rollback, the upgraded publisher refused the other's token too.

**Cause.** 81e0f60 keeps one entry for each publisher, and revokes the others. It can check only the HMAC entry. An upgraded standby announced its new entry, which revoked the HMAC, and a publisher that was rolled back revoked its own new entry.

**Fix.** A new entry is encoded with its publisher's ID inverted, so 81e0f60 leaves it alone, and publishers announce the HMAC again. A token file that is replaced under 81e0f60 revokes only the HMAC entry, so that revocation also applies to the new entry.

An upgraded leader also ignored the announcements of 81e0f60, so that such a standby's replaced token stayed valid and its new one was refused. It now records them.

Every secret also gets an HMAC entry. Writing it only while 81e0f60 was connected left the old token valid if its file was replaced in the same restart as a rollback.

**Cost.** One more entry for each secret and publisher key.

**Shared secrets.** The HMAC entry of a shared secret names one publisher, because 81e0f60 merges entries by hash. If another holder was rolled back and replaced the secret, nothing related its new entry to its announcement, and the old token stayed valid. Each such holder now gets a further entry whose verifier is the HMAC, and an announcement of another HMAC revokes that holder's entries. On real processes, the replaced token got 200 before this change, and 401 after it.

A publisher that runs 81e0f60 across a key rotation announces another HMAC for the same secret. If that secret is chosen or shared, the publisher replaces it at its upgrade. The upgrade steps put the rotation last.

**Tests.** `TestOperatorTokensWorkWhileBothReleasesLeadInTurn` and `TestOperatorTokenIsReplacedUnderALeaderOfTheOtherRelease` fail without the fix. `TestRollbackRevivesNoRevokedOperatorToken` guards S3. `TestOperatorTokenIsReplacedInTheRestartOfARollback` fails without the unconditional HMAC entry. `TestSharedOperatorTokenIsReplacedAfterARollback` fails without the further entry.
