package store_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// TestOpensFormatVersion1 reads a store that format version 1 wrote. The fixture
// must never be regenerated: it stands for the disks of existing members.
func TestOpensFormatVersion1(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/version1")))
	disk := openDisk(t, vfs.OS, directory)
	requireBounds(t, disk, 2, 6)
	var columnCount int
	for _, listed := range listRounds(t, disk) {
		id := round.ID{Number: listed.Number, Hash: listed.Variants[0].Hash}
		_, err := disk.ReadHeader(id)
		require.NoError(t, err)
		verdict, err := disk.ReadVerdict(id)
		require.NoError(t, err)
		require.Equal(t, round.NewColumnSet(3, 64), verdict.CustodyColumns)
		for column := range verdict.CustodyColumns.All() {
			_, err := disk.ReadColumn(id, column)
			require.NoError(t, err)
			columnCount++
		}
	}
	require.Equal(t, 4, columnCount)
	value, err := disk.ReadState("key")
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
}
