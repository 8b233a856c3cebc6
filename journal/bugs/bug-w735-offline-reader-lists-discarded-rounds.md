# W735: without members, an archive's reader lists rounds that were given up

A model tester listed this from the manual of release 0.6.0. It is partly fixed.

**Trigger.** The operator gives up rounds. A reader whose network file lacks that update reaches no member, and lists the archive.

**Cause.** The reader loaded an update from the archive only when it reached a segment of that version, which is after the discarded rounds.

**Fix.** Without the network, a list first applies the archive's last update. That costs one list request a minute.

**Open.** If the archive lacks the update too, nothing that the reader can reach shows it. The command still fails at the end of the list, but a gateway's pages do not say that they are unconfirmed.

**Test.** `TestReaderWithoutMembersAppliesTheArchivesLastUpdateFirst`. `TestReaderWithoutMembersListsNoRoundThatAnUnknownUpdateGivesUp` is expected to fail.
