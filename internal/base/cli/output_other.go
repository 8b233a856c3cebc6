//go:build !unix

package cli

import (
	"errors"
	"os"
)

func duplicateDescriptor(int, string) (*os.File, error) { return nil, errors.ErrUnsupported }
