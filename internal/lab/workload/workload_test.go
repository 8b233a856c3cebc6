package workload

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
)

type countingScheme struct {
	commitment.Scheme
	callCount *int
}

func (s countingScheme) EncodeRow(row []byte) (commitment.EncodedRow, error) {
	*s.callCount++
	return s.Scheme.EncodeRow(row)
}

func TestCacheAvoidsEncodingAndSurvivesDamage(t *testing.T) {
	source, err := NewSource(Settings{Seed: 1, Scheme: "sha256"})
	require.NoError(t, err)
	expected, err := source.EncodePayload([]byte("payload"))
	require.NoError(t, err)
	directory, callCount := t.TempDir(), 0
	source.Codec.Scheme = cachingScheme{countingScheme{source.Codec.Scheme, &callCount}, directory}
	requireEncoding := func(expectedCallCount int) {
		rows, err := source.EncodePayload([]byte("payload"))
		require.NoError(t, err)
		require.Equal(t, expected, rows)
		require.Equal(t, expectedCallCount, callCount)
	}
	requireEncoding(1)
	requireEncoding(1)

	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[5000] ^= 1
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
	requireEncoding(2)
	require.NoError(t, os.Truncate(paths[0], 10))
	requireEncoding(3)
}
