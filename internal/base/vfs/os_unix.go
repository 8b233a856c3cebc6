//go:build unix

package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// diskFullErrors are the system's errors for a volume without space, besides syscall.ENOSPC.
var diskFullErrors = []error{unix.EDQUOT}

func openFile(path string, flag int) (*os.File, error) {
	return os.OpenFile(path, flag, privateFileMode)
}

func openDirectory(path string) (*os.File, error) { return os.Open(path) }

func renameFile(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func lockFile(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

// unlockFile ignores a failure, after which closing the last descriptor releases the lock.
func unlockFile(file *os.File) { _ = unix.Flock(int(file.Fd()), unix.LOCK_UN) }

func getFreeBytes(path string) (int64, error) {
	var volume unix.Statfs_t
	err := unix.Statfs(path, &volume)
	// The field types differ between systems. FreeBSD's Bavail is negative once reserved blocks are in use.
	return max(0, int64(volume.Bavail)*getBlockBytes(&volume)), err //nolint:unconvert
}

func isSameDevice(firstPath, secondPath string) bool {
	var first, second unix.Stat_t
	return unix.Stat(firstPath, &first) == nil && unix.Stat(secondPath, &second) == nil && first.Dev == second.Dev
}

// IsOwnDirectory reports whether path is a directory of this process's user, and no symbolic link.
func IsOwnDirectory(path string) bool {
	var status unix.Stat_t
	return unix.Lstat(path, &status) == nil && status.Mode&unix.S_IFMT == unix.S_IFDIR && int(status.Uid) == os.Geteuid()
}
