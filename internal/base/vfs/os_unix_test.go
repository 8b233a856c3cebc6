//go:build unix

package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A forked child has a duplicate of each descriptor until its exec.
func TestCloseReleasesALockWhoseDescriptorHasADuplicate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	lock, err := OS.Lock(path)
	require.NoError(t, err)
	duplicate, err := unix.Dup(int(lock.(interface{ Fd() uintptr }).Fd()))
	require.NoError(t, err)
	defer os.NewFile(uintptr(duplicate), path).Close()
	require.NoError(t, lock.Close())
	lock, err = OS.Lock(path)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
}
