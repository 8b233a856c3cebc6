package vfs

import (
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"
)

// getFileID needs the birth time, because file systems reuse inode numbers.
func getFileID(path string) (string, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_TYPE|unix.STATX_INO|unix.STATX_BTIME, &status)
	switch {
	case errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM): // Old kernels and seccomp profiles lack statx.
		return "", nil
	case err != nil || status.Mask&unix.STATX_BTIME == 0:
		return "", err
	}
	inode := strconv.FormatUint(status.Ino, 10)
	if status.Mode&unix.S_IFMT == unix.S_IFDIR {
		var volume unix.Statfs_t
		if err := unix.Statfs(path, &volume); err != nil {
			return "", err
		}
		if volume.Type == unix.OVERLAYFS_SUPER_MAGIC {
			inode = unstableInode
		}
	}
	return fmt.Sprintf("%s:%d.%09d", inode, status.Btime.Sec, status.Btime.Nsec), nil
}
