# W735: without members, an archive's reader lists rounds that were given up

A model tester listed this from the manual of release 0.6.0. It is partly fixed.

**Trigger.** The operator gives up rounds. A reader whose network file lacks that update reaches no member, and lists the archive.

**Cause.** The reader loaded an update from the archive only when it reached a segment of that version, which is after the discarded rounds.

**Fix.** Without the network, a list first applies the archive's last update. That costs one list request a minute.

If the archive lacks the update too, the command fails at the end of the list, but a gateway's pages looked like any others. Their entries and events now have `unconfirmed`.

**Open.** Those rounds are still listed, and no reader can avoid that. Its network file and the archive are byte for byte what they would be without the update. A launch from an old backup can give up any round, so a reader that withheld the doubtful ones would list nothing without members. A cursor of such an entry fails with `discarded` once a member answers.

**Test.** `TestReaderWithoutMembersAppliesTheArchivesLastUpdateFirst`, `TestArchivedPageIsUnconfirmedOnlyWithoutMembers` and `TestEntriesOfAnUnconfirmedPageSaySo`. `TestReaderWithoutMembersListsNoRoundThatAnUnknownUpdateGivesUp` is expected to fail.
