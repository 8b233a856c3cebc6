package vfs

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// getBlockBytes returns the unit of the block counts. Linux's Bsize is the preferred size of a transfer, 1 MiB on virtiofs.
func getBlockBytes(volume *unix.Statfs_t) int64 {
	return int64(cmp.Or(volume.Frsize, volume.Bsize)) //nolint:unconvert // The type depends on the architecture.
}
