# P60: a voter refused the committed checkpoint after it had signed a gap's deletion

**Found by** a model tester, by reading, and shown with a scripted voter. It was never released.

**Trigger.** A voter signs a checkpoint whose floor deletes a gap. That is not committed, and the next term proposes its predecessor, which has the gap.

**Cause.** The voter rebuilt the committed contents from the signed ones and the stored sections. The result had the old floor but lacked the gap, so the true committed contents did not extend it. The voter refused until it learned a newer proof, which may need its vote.

**Fix.** The vote also stores the deleted gaps. Storing all committed contents would be simpler, but doubles a record that is written every round and can have 4,096 gaps.
