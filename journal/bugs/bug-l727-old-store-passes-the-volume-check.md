# L727: An old store below a mount point passes the volume check

Open. A model listed it from the journal and the manual, where it is the remainder of W70 and W42.

The store is a bind mount, its volume is not mounted, and the directory below the mount point holds an old store. At the first start after an upgrade, the node opens that store, with its outdated columns and votes.

## Cause

Earlier releases recorded only the mount point, so `isRootChangeAllowed` in `internal/node/volume.go` accepts any root whose store is not empty. A shared directory of a virtual machine has no distinct root, so there the check passes at every start.

## Test

`TestOldStoreBelowAMountPointIsRefusedAfterAnUpgrade` is expected to fail. It is skipped without the permission to mount. The shared directory has no test.
