# W110: a growing file was published, but its command failed

**Found by** a model tester, on real processes. 81e0f60 has it too.

**How it showed.** A log file grew while `publish` waited, and the publisher died between the commit and its reply. The command ended with 422 `idempotency_key_reused`, although the user had given no key and the data was listed.

**Cause.** Each attempt of a call measured the file again, and sent it under the same generated key.

**Fix.** Once an attempt has announced a length or read to the end, the call's later attempts send that many bytes. A file that is rewritten between attempts still gets 422, because its bytes differ.

**Tests.** `TestGrowingFileIsResentWithItsEarlierLength` fails without the fix. `TestPartialUploadDoesNotTruncateTheResentFile` shows that an interrupted read fixes no length.
