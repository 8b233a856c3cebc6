# S246: a revoked publisher key exempted records from consent

A model tester found this by reading, and another showed it in a unit test. No release had it.

**Trigger.** The thief of a publisher key countersigns the records of colluding members, before or after the rotation. Each then counted with 128 columns whatever its consent, so a few silent ones could stop seals until they were removed.

**Cause.** The exemption was meant for a standby that awaits its new key. No node can tell that from a colluder.

**Fix.** Only a valid countersignature is exempt. The manual's setup gives publishers a consent of 128, and so does any online registry change once their records are known. One that is made during a theft also consents for the colluders, and prints that.

**Test.** `TestRevokedCountersignatureGivesNoCustodyBeyondTheConsent` failed before the fix.
