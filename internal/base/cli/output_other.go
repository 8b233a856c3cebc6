//go:build !unix

package cli

import (
	"errors"
	"io/fs"
	"os"
)

func duplicateDescriptor(int, string) (*os.File, error) { return nil, errors.ErrUnsupported }

func copyOwner(_ *os.File, existing fs.FileInfo) fs.FileMode { return existing.Mode().Perm() }
