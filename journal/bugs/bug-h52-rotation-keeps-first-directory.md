# H52: a key rotation never asked voters that its first directory lacked

**Found by** an intermittent failure of `TestKeyRotationWaitsForVotersWithIntactDisks`.

**How it showed.** The rotation timed out for lack of answers, although the voters that it needed had returned.

**Cause.** The command downloaded the directory once. If that came from a node with a new disk, it had no record of the voters that were down, so the command never learned their addresses.

**Fix.** While voters' answers are missing, the command downloads the directory again from another node.

**Test.** `TestRotationFindsVotersThatItsFirstDirectoryLacked`.
