# P747: `network launch` at a wiped publisher timed out with the operator's token

A model tester ran it with the operator's token, and got only "context deadline exceeded" after 10 s.

**Cause.** A wiped publisher knows only the token in its own `api-token`. It holds a request with another one until an election supplies the token log, and that election awaits the launch.

**First attempt.** The error named that file, with which the launch succeeded. The operator's token still did not work.

**Fix.** A launch is signed with the registry key, which is more authority than any token. Its nonce is now the hash of a secret that only the command has, and the publisher takes that secret in place of a token, on that route alone. The nonce itself would not do, because updates are public.

**Cost.** A launch that signs an update no longer notices a wrong token. A readmission of voters at an active publisher signs none, and still needs the token.

**Test.** `TestWipedPublisherTakesALaunchWithTheOperatorsToken`.
