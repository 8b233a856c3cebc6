# File systems that do not keep what the node assumed

This supersedes the comparison of devices in `journal/bugs/bug-w42-unrecognized-mounts.md`.

## State IDs

A voter stores the inode number and birth time of its vote file and of that file's directory, and takes any difference for a restore. A remount of an overlay with `xino=off` changes the directory's inode number. Before Linux 6.16.2, btrfs sets the birth time to 0 when it replays its log. Either made every voter of a fleet look restored.

| Option | Result |
|---|---|
| Compare only birth times | Rejected. macOS and Windows copies can preserve them, also below a container's bind mount, and a missed restore is worse than a false one. |
| Ignore the directory's inode number everywhere | Rejected for the same reason, for backups of hard links. |
| Ignore only the part that a file system is known to lose | Chosen. A directory on overlayfs has no inode number in its ID. A birth time that has become 0 is ignored if the inode number is equal. |

The ID keeps its text form, and `vfs.IsSameFile` compares by parts, so the IDs of 0.4.0 and 0.5.0 match without a migration. The rule for 0 covers the directory too, since it is synced after each vote and so is in the log (read, not measured: no old kernel was available, and the btrfs case is emulated with `debugfs` on ext4).
File systems that renumber *files* at a mount, such as exFAT and some FUSE drivers, still look restored after a restart.

## Mount points

`stat` gives a btrfs subvolume its own device number. Recording no root for it, as first proposed, would stop the false refusal under systemd, but the subvolume would still count as a volume, and replacing it by a directory would be refused. `FindMountPoint` now uses the mount table, whose device is that of the whole file system.
An earlier record cannot tell a subvolume from a volume that was mounted over one. It is dropped if its path is a subvolume. New records have a marker, so a missing volume above a subvolume is refused from the first start on.
