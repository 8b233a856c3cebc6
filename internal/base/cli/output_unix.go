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
