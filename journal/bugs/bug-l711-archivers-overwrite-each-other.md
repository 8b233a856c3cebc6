# L711: two archivers with different namespaces overwrote each other

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** Both start on one empty prefix. Half of the entries were lost, and both stayed ready.

**Cause.** Namespaces were compared only at the start, and a write replaced an existing object.

**Fix.** No write replaces an object: it looks first, and sends `If-None-Match: *` unless the server refuses that. A new segment without the archiver's namespaces does not count, so those rounds are stored under another name. Each survey compares the namespaces of the newest segment, and exits if they differ.

**Cost.** Both archivers may exit. On a server that ignores the condition, a race can still replace an object, which the next survey notices.

**Test.** `TestArchiversWithOtherNamespacesKeepEachOthersSegments` and `TestPutLosesARaceWithoutReplacingTheObject`.
