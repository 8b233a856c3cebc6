package vfs

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// FindMountRoot returns the directory that is mounted at mountPoint, as a path within its file system,
// or "" if that is unknown. It is "/" for a whole volume, and does not depend on the device.
func FindMountRoot(mountPoint string) string {
	mounts, _ := procfs.GetMounts() // Without /proc, the root is unknown.
	if mount := findMount(mounts, mountPoint); mount != nil {
		return mount.Root
	}
	return ""
}

// IsBlockDeviceMount reports whether the file system at mountPoint is known to be on a block device of this machine.
func IsBlockDeviceMount(mountPoint string) bool {
	mounts, _ := procfs.GetMounts() // Without /proc, the source is unknown.
	mount := findMount(mounts, mountPoint)
	return mount != nil && strings.HasPrefix(mount.Source, "/dev/")
}

// isMountPoint reports whether path shows another directory than the one that parent has under that name.
// A directory that is bound to itself, as by systemd's ReadWritePaths, hides nothing. Nor does a btrfs
// subvolume, for which stat reports another device than the mount table.
func isMountPoint(path, parent string) bool {
	mounts, _ := procfs.GetMounts() // Without /proc, only the devices are compared.
	inner, outer := findMount(mounts, path), findMount(mounts, parent)
	if inner == nil || outer == nil {
		return !isSameDevice(path, parent)
	}
	relativePath, err := filepath.Rel(outer.MountPoint, inner.MountPoint)
	return inner.MajorMinorVer != outer.MajorMinorVer || err == nil && inner.Root != filepath.Join(outer.Root, relativePath)
}

// findMount returns the element of mounts that holds path, or nil.
func findMount(mounts []*procfs.MountInfo, path string) *procfs.MountInfo {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer func() { _ = unix.Close(descriptor) }()
	// statx reports the mount ID only since Linux 5.8. After a failed read, no mount matches.
	info, _ := os.ReadFile(fmt.Sprintf("/proc/self/fdinfo/%d", descriptor))
	index := slices.IndexFunc(mounts, func(mount *procfs.MountInfo) bool {
		return bytes.Contains(info, fmt.Appendf(nil, "\nmnt_id:\t%d\n", mount.MountID))
	})
	if index < 0 {
		return nil
	}
	return mounts[index]
}
