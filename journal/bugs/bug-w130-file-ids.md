# W130 and H85: File IDs miss one restore, and take renumbering for one

A voter compares the inode numbers and birth times of its vote file and of that file's directory (`decisions/file-system-differences.md`). H85 is open.

**W130.** `cp -al store backup`, further votes, and then `cp -alf backup/. store` put the old file back into the old directory, so both IDs match. A model tester showed this on ext4, tmpfs and overlayfs. The change time would show it, but also each backup and `chmod` (`bug-w4-restored-voters.md`). Test: `TestBackupThatIsLinkedIntoTheOriginalDirectoryIsACopy`.

**W130 is closed** by a write count in the state ID and in an unsynced marker that is overwritten in place (`store/generation.go`). The custody advertisement uses the same state IDs, and so is covered too.
A plain counter would give a false restore: an unreadable marker restarts the count, and a power loss brings the higher one back. So counts compare only if they began with the same file. Marking the replaced file itself would need no count, but would alter the backup.
The marker can only miss. After a power loss it may lag by the writes that were still cached, and a restore within that many further writes is missed. If it is lost or damaged, the count restarts, and restores of earlier backups are missed. `docs/procedures.md` says so.

**H85.** A file system that assigns inode numbers at each mount gives the same IDs as a copy that preserves birth times. A missed restore is the worse error. No exFAT volume was used. Test: `TestRenumberedFilesAreNoCopy`.
