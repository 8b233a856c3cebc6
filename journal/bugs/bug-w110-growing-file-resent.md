# W110: a growing file was published, but its command failed

**Found by** a model tester, on real processes. 81e0f60 has it too.

**How it showed.** A log file grew while `publish` waited, and the publisher died between the commit and its reply. The command ended with 422 `idempotency_key_reused`, although the user had given no key and the data was listed.

**Cause.** Each attempt of a call measured the file again, and sent it under the same generated key.

**Fix.** If the file still starts with the bytes of the call's last complete upload, the next attempt sends only those. A rewritten file is sent whole, as before, and gets 422 if the earlier bytes were committed. A repetition reads the file once more to compare it.

A first version compared no digest. A model tester showed that it published a rewritten file, truncated to its earlier length (`TestRewrittenFileIsNotTruncatedToItsEarlierLength`).

**Tests.** `TestGrowingFileIsResentWithItsEarlierLength` fails without the fix. `TestPartialUploadDoesNotTruncateTheResentFile` shows that an interrupted read fixes no length.
