# W130 and H85: File IDs miss one restore, and take renumbering for one

A voter compares the inode numbers and birth times of its vote file and of that file's directory (`decisions/file-system-differences.md`). H85 is open.

**W130.** `cp -al store backup`, further votes, and then `cp -alf backup/. store` put the old file back into the old directory, so both IDs match. A model tester showed this on ext4, tmpfs and overlayfs. The change time would show it, but also each backup and `chmod` (`bug-w4-restored-voters.md`). Test: `TestBackupThatIsLinkedIntoTheOriginalDirectoryIsACopy`.

A missed restore lets a voter vote twice in one term, and beyond the overlap of the quorums it can drop acknowledged entries. Release 0.5.0 compares only the file IDs, and so misses every such restore.

**The first fix was incomplete.** It kept a write count in the state ID and in an unsynced marker with a checksum. After a power loss the marker lagged, and a lost or damaged one restarted the count. Both hid a restore.

**W130 is closed** by a counter that is synced before a write returns (`store/write_counter.go`). The custody advertisement uses it too.

| Choice | Reason |
|---|---|
| The count is the size of a sparse file. | A power loss can tear contents that are overwritten in place. All voters write at once, so a torn marker that counted as a restore could make a whole fleet look restored. |
| A missing counter is a restore. | It is durable before the first numbered value. |
| Loading a value raises a lagging counter. | A voter relies on a vote whose write a crash interrupted. |
| Only the vote and the advertisement have one. | It costs a third fsync per write, which the simulator charges. |
| Rejected: mark the replaced file if it has other links. | It costs nothing without backups, but needs link counts on each platform, and misses what an earlier release replaced. |
| Rejected: the change time. | Each backup and `chmod` changes it too. |

What remains is a restore after which `store/state` has exactly the files that it had at the backup: the backup is from 0.5.0 or earlier and the restore deletes newer files, or someone deleted the counter before the next write. That is the input of a snapshot, and falls under "Few voters forget their votes".
`TestDiskErrorsAndPowerLossNeitherHideNorFakeARestore` fails without the sync, and without the raise at loading.

**H85.** A file system that assigns inode numbers at each mount gives the same IDs as a copy that preserves birth times. A missed restore is the worse error. No exFAT volume was used. Ignoring the inode numbers there, as for the directories of overlayfs, would miss a restore that was made on macOS or Windows, which can preserve birth times. Test: `TestRenumberedFilesAreNoCopy`.
