//go:build unix

package cli

import (
	"io/fs"
	"os"
	"syscall"
)

func duplicateDescriptor(descriptor int, path string) (*os.File, error) {
	duplicate, err := syscall.Dup(descriptor)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(duplicate), path), nil
}

// copyOwner gives file the owner and the group of existing, as far as this user may, and returns the mode that it should get.
// Another group gets only the permissions that all users had.
func copyOwner(file *os.File, existing fs.FileInfo) fs.FileMode {
	mode := existing.Mode().Perm()
	status, hasOwner := existing.Sys().(*syscall.Stat_t)
	if hasOwner && file.Chown(int(status.Uid), int(status.Gid)) != nil && file.Chown(-1, int(status.Gid)) != nil {
		mode &= mode&0o007<<3 | 0o707
	}
	return mode
}
