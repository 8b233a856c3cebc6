package vfs

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// getFileID needs the birth time, because file systems reuse inode numbers.
func getFileID(path string) (string, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status)
	switch {
	case errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM): // Old kernels and seccomp profiles lack statx.
		return "", nil
	case err != nil || status.Mask&unix.STATX_BTIME == 0:
		return "", err
	}
	return fmt.Sprintf("%d:%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}
