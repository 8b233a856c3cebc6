# S23: a rotation could install a leaked key, or move a key off its volume

**Found by** a model tester, on real processes.

| Case | Cause | Fix |
|---|---|---|
| A failed rotation leaves `registry.key.new`. After a leak of the directory, the next rotation installs that key. | An existing successor was reused. | Each rotation generates a key. The leftover becomes `.unused`, in case an update that this directory lacks names it. |
| `registry.key` links to a key volume. The rotation replaces the link, so the only valid key is beside the public files. | The link itself was renamed. | Links are followed first. |

Both also held for `publisher.key`. New keys are now written before the suspension, so a read-only key volume stops nothing.

**Tests.** `TestRotationDoesNotReuseTheKeyOfAFailedOne` and `TestRotationReplacesTheTargetOfALinkedKey` fail without the fix.
