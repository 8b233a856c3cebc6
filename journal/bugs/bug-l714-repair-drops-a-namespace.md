# L714: the repair of a segment dropped a namespace that was removed later

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** `--change-namespaces` removes a namespace, and an earlier segment is then deleted and stored again.

**Cause.** Holes were filled with the namespaces of the command line.

**Fix.** A record notes the last round of each removed namespace. A hole gets those namespaces, and those of its neighbors. The neighbors alone miss a hole at the start or across the change.

**Cost.** A repaired segment may have more namespaces than the original.

**Test.** `TestRepairKeepsANamespaceThatWasRemovedLater`.
