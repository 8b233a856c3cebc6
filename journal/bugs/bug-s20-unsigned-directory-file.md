# S20: nodes trusted an unsigned `directory.bin`

**Found by** a model that read the documents, which named it.

**Cause.** A node without a stored directory loaded the file beside the network file, and checked only its CRC. Whoever supplied that file could forge any member's addresses, custody or publisher role.

**Fix.** Every record's signatures are verified, and a repeated node is refused. The node does not start with an invalid file, and names it.

**Cost.** One signature check for each record, at the first start of a node in a test network.

**Test.** `TestPreloadedRecordsNeedValidSignatures`.
