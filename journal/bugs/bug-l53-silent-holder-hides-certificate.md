# L53: a rotation takes a timeout for a missing certificate

**Trigger.** A thief of the publisher key forks the chain in a higher term. The members with the certificate of a later genuine round answer the scan, and then time out. The command chose the forged header as its base. Found by the author of the committee ranges, and reproduced with mock members only.

**Cause.** `readCertificate` returned nil for a denial and for silence.

**Fix.** Silence is an error where a missing certificate would give up a round. Test: `TestSilentHolderDoesNotMakeARoundUncertified`.
