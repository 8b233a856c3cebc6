# W70: a bind mount of an unmounted volume passed in a container

**Found by** a model tester, with real processes. The node started, and wrote a new store below the host's mount point.

**Cause.** [W42](bug-w42-unrecognized-mounts.md) recorded whether the store was on another device than its parent. In a container that is true with or without the volume.

**Fix.** `store-volume` records the mount's root instead, which is the path of the bound directory within its own file system. For `/mnt/disk/store` that is `/store` on any disk that is mounted at `/mnt/disk`, and `/mnt/disk/store` without one. Another root is refused, unless it is a whole file system.
A first version also allowed a suffix of the recorded root, as after a disk was added. A model tester passed that with the directory `data/store` of a disk, mounted at `/store`.
A device number, a file system ID or a marker file in the store would also refuse a replaced disk.

**Cost.** An operator who binds another directory, as on a new host, with a new volume name or after adding a disk above it, must delete `store-volume`, as the error says.

**Limits.** An earlier release's record has no root, so the first start after the upgrade refuses an empty store below the host's mount point, but not an old one. A share that a virtual machine's host exports has the same root with or without the host's volume.

**Test.** `TestBindMountOfAnUnmountedVolumeIsRefusedOnAnyDevice` fails without the fix.
