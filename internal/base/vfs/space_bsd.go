//go:build unix && !linux

package vfs

import "golang.org/x/sys/unix"

// getBlockBytes returns the unit of the block counts.
func getBlockBytes(volume *unix.Statfs_t) int64 { return int64(volume.Bsize) }
