# H40: a voter with an unreadable vote never voted again

**Found by** a model tester, on real processes. Reads of `store/state/vote` failed with EIO at a member's start. The member stayed `healthy` and signed nothing, so the quorum's margin shrank unnoticed.

**Cause.** The voter repeated the read forever, and nothing reported the error. Only segments had a way from "unreadable" to "damaged".

**Fix.** The store tracks every state value whose read failed, and treats it like a segment. `store_failure` names it after three checks. After 30 I/O errors, and only while the rest of the disk works, it counts as damaged, so the voter recovers like a wiped one.

**A mistake on the way.** The first version stopped reading a value that counted as damaged. A second model tester ended the errors after 45 s, with two other voters down, and the intact vote stayed unused until a restart.
The vote and the checkpoint's proof are now read again until they are replaced (`TestVoteThatBecomesReadableEndsTheRecovery`, `TestProofThatCountedAsDamagedIsLoadedOnceItIsReadable`).

**Cost.** None on an intact store. The tester's script also stops two of the other four voters at once. The recovery then has to wait for one of them, as for any wiped voter, and `status` says so.

**Test.** `TestUnreadableStateIsReportedAndThenCountsAsDamaged` fails without the fix.
