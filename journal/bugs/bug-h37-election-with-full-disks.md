# H37: no election while two fifths of the voters had full disks

**Found by** a model tester (`tester4/update_with_full_voter_disks.py`).

**How it showed.** Four of nine voters had no free byte. After an update or a restart of the publisher, no round followed, and so nothing was pruned.

**Cause.** A grant needs a new vote file, pruning needs a new round, and a round needs the election.

**Fix.** The store keeps a reserve file beside the vote, and deletes it when a write finds the disk full. It then takes back what fits. The advertisement has one too.

**Cost.** Each reserve takes its value's size and 64 KiB, and each vote one more `open` and `fstat`. Another writer can take the freed space first, and a file system with snapshots may free none.

**Test.** `TestVoteCanBeReplacedOnAFullDisk`.
