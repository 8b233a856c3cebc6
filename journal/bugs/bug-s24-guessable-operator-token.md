# S24: a chosen operator token could be guessed from the chain

**Found by** a model's review of the fix of [S3](bug-s3-rotation-revives-operator-token.md). No release had it: 81e0f60 wrote an HMAC under the publisher key.

**How it showed.** An entry's hash was a function of the secret, the network ID and the node ID. Any reader of the chain could test a guess with one Argon2id hash.

**Cause.** The hash had to survive a key rotation, and so used no key.

**Fix.** Only a secret of the generated form, which has 130 random bits, keeps the unkeyed hash. Any other is verified by its HMAC under the publisher key again. To keep its revocation across a rotation, the entry also has its HMAC under the identity key of its node.

**Cost.** `OperatorToken` has one more field. A chosen token takes a new entry after each rotation, and [W38](bug-w38-operator-token-after-rotation.md) applies to it as in 81e0f60.

**Limit.** A chosen secret of exactly 26 base-32 characters is taken for a generated one, and has only the protection of Argon2id. Marking generated secrets would avoid that, but the tokens that earlier releases generated have no mark, and would get W38 back.

**Test.** `TestEntryOfAChosenOperatorTokenDependsOnPrivateKeys` fails without the fix.
