# P752: `list --skip-lost --include-data` could not pass a lost round

A model tester found this on real processes.

**Trigger.** A round's index is readable, and the data of one of its entries is not. The command exited with 1 and printed no later entry.

**Cause.** Only the reads of headers and indexes could report a lost round.

**Fix.** After a failed read of data, the list requests the members' inventories of that entry's rounds, as it does for an index. It reports each round with under 64 claimed columns, and skips the entries that have bytes in it. If the members claim enough, it still fails, because they may only be slow.

**Cost.** One poll of all members for each such failure.

**Test.** `TestListWithDataSkipsARoundWhoseIndexIsReadable`.
