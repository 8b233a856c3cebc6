# W730: each alt-DA retry after reduced durability published another entry

**Found by** a model that read the manual; a model tester of the clients showed it on real processes.

**Trigger.** Three puts of one input got 503 `reduced_durability`, and left three listed entries.

**Cause.** A retry repeated the first warning for good, so the server changed the key after each refusal.

**Fix.** The key depends only on the input. A retry makes the publisher check the first copy again, as in [L721](bug-l721-timeout-reduces-durability.md), once ordinary members cover 64 columns. The table of refusals is deleted.

**Cost.** Where they cover fewer than 120, a retry does not wait for that check, so only a later one succeeds.

**Test.** `TestRepeatedPutIsPublishedOnceAlsoAfterARefusal`, `TestAltDARefusesReducedDurabilityUntilMembersCoverTheData`.
