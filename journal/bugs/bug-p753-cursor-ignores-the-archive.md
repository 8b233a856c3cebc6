# P753: without members, `list --cursor --archive` printed no entry

A model tester found this on real processes.

**Cause.** The client first required nodes that had reached the cursor, so that a shorter chain would not look like a discard. It failed there, before it tried the archive.

**Fix.** If that check fails as `unavailable`, the list continues from the archive, and then fails as any list without members does. Like a gateway, it refuses a cursor of a configuration that the archive lacks.

**Test.** `TestListContinuesACursorFromTheArchiveWithoutMembers`.
