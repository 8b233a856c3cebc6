# W114: a repeated removal called a member removed that the network still had

**Found by** a model tester, on real processes. `registry remove` was killed between writing `registry.bin` and sending it. Its repetition failed with "is not in the registry", and sent nothing.

**Cause.** The command compared its arguments only with the local registry.

**Fix.** Online, it also accepts a node that the file's lineage names as an unsent change, and then sends the file.

**Test.** `TestRepeatedRemovalSendsTheUnsentRegistry` fails without the fix, and the tester's case passes with it.

**Remainder.** A model tester showed that the repetition assesses its hazards against the unsent registry, so it finds none, even if voters have gone down since. Publishing continued in those runs. The fix is kept, because a removal that silently stays unsent is worse. No correction was tried. `TestRepeatedRemovalChecksItsHazards` is expected to fail.

**Closed.** The hazards are assessed against the network's registry, and the test passes.
