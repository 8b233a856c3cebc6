package vfs

import "syscall"

// corruptionErrors are those of ext4, XFS and btrfs for an invalid structure, a wrong checksum and a deleted inode.
var corruptionErrors = []error{syscall.EUCLEAN, syscall.EBADMSG, syscall.ESTALE}
