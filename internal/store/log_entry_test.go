package store

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// FuzzDescriptors gives arbitrary descriptors valid checksums, which random
// damage never does, and loads them as both the log and the index.
func FuzzDescriptors(f *testing.F) {
	var seedBodies []byte
	for _, entry := range []descriptor{
		{id: round.ID{Number: 1}, flags: flagGroupStart | flagVerdict},
		{id: round.ID{Number: 2}, offset: descriptorBytes, itemBytes: 20, columns: round.NewColumnSet(1), rowCount: 1, rowBytes: 100},
		{id: round.ID{Number: 2}, offset: descriptorBytes, flags: flagTombstone, columns: round.NewColumnSet(1)},
	} {
		seedBodies = append(seedBodies, appendDescriptor(nil, &entry, 0)[:descriptorBodyBytes]...)
		f.Add(slices.Clone(seedBodies), true)
		f.Add(slices.Clone(seedBodies), false)
	}
	f.Fuzz(func(t *testing.T, bodies []byte, hasIndex bool) {
		seed, directory := computeSeed(make([]byte, len(round.Hash{}))), t.TempDir()
		var content []byte
		for body := range slices.Chunk(bodies, descriptorBodyBytes) {
			encoded := appendChecksum(slices.Clone(body), 0, seed)
			if decoded, isValid := decodeDescriptor(encoded, seed); isValid {
				require.Equal(t, encoded, appendDescriptor(nil, &decoded, seed))
			}
			content = append(content, encoded...)
		}
		stem := filepath.Join(directory, segmentDirectoryName, "00000000000000000001+4")
		require.NoError(t, os.Mkdir(filepath.Dir(stem), 0o700))
		require.NoError(t, os.WriteFile(stem+logSuffix, content, 0o600))
		if hasIndex {
			require.NoError(t, os.WriteFile(stem+indexSuffix, content, 0o600))
		}
		disk, err := Open(faultfs.New(), directory, Options{})
		require.NoError(t, err)
		defer disk.Close()
		rounds, err := disk.ListRounds(1, 4)
		require.NoError(t, err)
		for _, listed := range rounds {
			for _, variant := range listed.Variants {
				for column := range variant.Columns.All() {
					_, err := disk.ReadColumn(round.ID{Number: listed.Number, Hash: variant.Hash}, column)
					require.True(t, err != nil || variant.RowCount == 0)
				}
			}
		}
	})
}

func TestOpenRefusesAnotherFormatVersion(t *testing.T) {
	metadata := valueDirectory{fileSystem: faultfs.New(), path: t.TempDir()}
	require.NoError(t, metadata.writeValue(formatKey, []byte{formatVersion + 1}))
	_, err := Open(metadata.fileSystem, metadata.path, Options{})
	require.ErrorContains(t, err, "format version is 4")
}
