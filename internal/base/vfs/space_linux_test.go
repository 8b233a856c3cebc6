package vfs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBlocksAreCountedInFragments(t *testing.T) {
	require.EqualValues(t, 4096, getBlockBytes(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}), "virtiofs")
	require.EqualValues(t, 512, getBlockBytes(&unix.Statfs_t{Bsize: 512}), "a file system without a fragment size")
}
