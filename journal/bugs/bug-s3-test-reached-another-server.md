# `TestBucketKeepsTheContract` sometimes reached another test's server

A run of CI under heavy load found this. The product was not at fault.

**Trigger.** A list after five successful writes was empty. The log of SeaweedFS showed that it had not yet started its S3 server.

**Cause.** The test chose ephemeral ports and closed them, and SeaweedFS binds the last one seconds later. Meanwhile any listener could get it. The tests of the archive start many mocks, one kind of which accepts writes and lists nothing.

**Fix.** The ports lie below the ephemeral range, and each has a lock until the test ends.

**Test.** The test is unchanged. In a network namespace with 1,000 ephemeral ports, beside a process that starts 300 such mocks a second, it failed in the same way before the fix, and passes with it.
