# W130 and H85: File IDs miss one restore, and take renumbering for one

A voter compares the inode numbers and birth times of its vote file and of that file's directory (`decisions/file-system-differences.md`). Both bugs are open.

**W130.** `cp -al store backup`, further votes, and then `cp -alf backup/. store` put the old file back into the old directory, so both IDs match. A model tester showed this on ext4, tmpfs and overlayfs. The change time would show it, but also each backup and `chmod` (`bug-w4-restored-voters.md`). Test: `TestBackupThatIsLinkedIntoTheOriginalDirectoryIsACopy`.

**H85.** A file system that assigns inode numbers at each mount gives the same IDs as a copy that preserves birth times. A missed restore is the worse error. No exFAT volume was used. Test: `TestRenumberedFilesAreNoCopy`.
