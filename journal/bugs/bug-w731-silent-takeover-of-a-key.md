# W731: `publish` silently took over the key of a failed command

**Found by** a model that read the manual; a model tester of the clients showed it on real processes.

**Trigger.** A command fails after its acknowledgement, and a later one means to publish equal bytes again. It printed the first reference as a new one.

**Cause.** The takeover is what makes a repeated command safe, and nothing tells it from a new submission. But the result did not show it.

**Fix.** The command says that it took the key, and how to get a further copy. The Go package reports `IsRepetition`.

**Cost.** None.

**Test.** `TestResultShowsThatTheKeyOfAFailedCallWasTaken`.
