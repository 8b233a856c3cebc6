# P50: files with a byte order mark got misleading errors

**Found by** a model tester, on real processes. 81e0f60 has it too.

**How it showed.** PowerShell 5.1 saves the output of `token create > file` as UTF-16, and some editors add a UTF-8 byte order mark. A valid token then got 401, `verify` called a valid certificate invalid, and a node called its key damaged. With two URLs, a token or an idempotency key with a control character failed only after a minute.

**Cause.** Only the CSV reader decoded its input. The client took an invalid header for a failure of the publisher.

**Fix.** `internal/textfile` decodes the text files that users may save, except tokens. For those, the refusal names the cause: `Submit` refuses an invalid header value before its first request, and a 401 mentions a byte order mark.

A first version decoded token files too. A model tester showed that this changed the digest of an existing token: a revoked one worked again, and clients of 81e0f60 got 401 (`TestByteOrderMarkStaysPartOfATokenAndIsNamedInARefusal`).

**Tests.** `TestFilesWithAByteOrderMarkGiveTheSameResult` and `TestControlCharacterIsRefusedBeforeAnyRequest` fail without the fix.
