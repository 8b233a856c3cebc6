# L731: a lost round kept the entries of a later round out of the archive

A model tester found this on real processes.

**Trigger.** An entry spans two rounds, and its bytes in the first are lost. The second round is intact and has other entries. The archiver never stored those, and they expired.

**Cause.** An entry belongs to the segment of its last round, and any unreadable entry failed that whole round.

**Fix.** If an entry that spans rounds is unavailable, and its last round has other entries and no copy yet, the round is stored without it. The inventory already treats such a round as a hole while the entry is retained, and as a gap afterwards. The retries store no further incomplete copy.

A model tester then saw the archiver report a false gap: it forgot the expired second copy while it still knew the longer segment that lacked the entry. It now keeps the segments that overlap a remembered one.

A round whose own rows are partly lost is still not stored. Reads cover up to 48 rows at once, so telling its intact entries from the others would take a timeout for each.

**Cost.** An outage at such an entry can store the round's other entries twice.

**Test.** `TestUnreadableEntryKeepsNoOtherEntryOfItsLastRoundOutOfTheArchive`.
