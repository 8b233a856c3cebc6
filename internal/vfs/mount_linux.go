package vfs

import (
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// isBindMount reports whether path shows another directory than the one that parent has under that name.
// A directory that is bound to itself, as by systemd's ReadWritePaths, hides nothing.
func isBindMount(path, parent string) bool {
	mounts, _ := procfs.GetMounts() // Without /proc, only the devices are compared.
	inner, outer := findMount(mounts, path), findMount(mounts, parent)
	if inner == nil || outer == nil || inner == outer {
		return false
	}
	relativePath, err := filepath.Rel(outer.MountPoint, inner.MountPoint)
	return err == nil && inner.Root != filepath.Join(outer.Root, relativePath)
}

// findMount returns the element of mounts that holds path, or nil, as before Linux 5.8.
func findMount(mounts []*procfs.MountInfo, path string) *procfs.MountInfo {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &status) != nil || status.Mask&unix.STATX_MNT_ID == 0 {
		return nil
	}
	index := slices.IndexFunc(mounts, func(mount *procfs.MountInfo) bool { return uint64(mount.MountID) == status.Mnt_id })
	if index < 0 {
		return nil
	}
	return mounts[index]
}
