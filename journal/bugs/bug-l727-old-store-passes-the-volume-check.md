# L727: An old store below a mount point passed the volume check

A model listed it from the journal and the manual, where it was the remainder of W70 and W42.

The store was a bind mount, its volume was not mounted, and the directory below the mount point held an old store. The node opened that store, with its outdated columns and votes.

## Cause

Release 0.4.0 recorded only the mount point, so the first start after an upgrade accepted any root whose store was not empty. A share of a virtual machine has the same root with or without the host's volume, so there the check passed at every start.

## Fix

A record without a root confirms only a whole file system. For any other root the operator checks the mount once, and deletes `store-volume`.

On a volume that is no block device, each start writes a random generation to the store and then to the record. A store without the recorded one is refused. The first version counted the starts, and a model tester made the counts of two stores collide.

Treating such a store as a restored copy would need no operator, but that mechanism rests on file IDs, which a share need not have. Modification times cannot replace the missing root, because 0.4.0 wrote nothing else outside the store.

## Cost

An upgrade from 0.4.0 with a bound subdirectory needs one manual step, and so does a rollback of only the store on a share or a ZFS dataset. Each start on such a volume writes two small files. An empty directory on a share still counts as a wiped store, which is safe.

## Tests

`TestOldStoreBelowAMountPointIsRefusedAfterAnUpgrade` and `TestOldStoreOnAShareIsRefused`. Both are skipped without the permission to mount.
