# H31: a failed write of the registry broke a rotation

**Found by** a model tester, who made the write of `registry.bin` fail after that of `updates.bin`. There were three results:

- Repeating `--rotate-registry-key --keep-local-registry` signed a version below the acting committee's, and all rounds stopped.
- If `registry.bin` had been deleted, as the command may advise, no command worked again.
- A later `registry add` sent the stored suspension without a word, and `audit` passed the suspended network.

**Cause.** An update and its registry are two files, and only the first was durable. Registry commands send every stored update.

**Fix.** The registry is first written to `registry.bin.new`. The next `network update` adopts that file if a stored update names its key or its committee. Registry commands refuse while such a file or an unsent suspension exists, and warn about a suspension that was sent. `audit` reports a suspension as a lost ability to commit.

**Tests.** `TestRotationCanBeRepeatedAfterAFailedWriteOfTheRegistry`, `TestRegistryCommandsDoNotSendAStoredSuspension` and `TestSuspendedNetworkCannotCommit` fail without the fix.
