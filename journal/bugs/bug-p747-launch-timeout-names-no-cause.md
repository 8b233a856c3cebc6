# P747: `network launch` at a wiped publisher timed out without a cause

A model tester ran it with the operator's token, and got only "context deadline exceeded" after 10 s.

**Cause.** A wiped publisher knows only the token in its own `api-token`. It holds a request with another one until an election supplies the token log, and that election awaits the launch.

**Fix.** The error now names that file, with which the launch succeeds. The operator's token still does not work there.

**Cost.** Any other timeout of that request prints the same advice.

**Test.** `TestLaunchTimeoutNamesThePublishersOwnToken`.
