package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/node"
)

// requireEqualInAllEncodings saves the file at path in each encoding, and compares the results of load.
func requireEqualInAllEncodings[Result any](t *testing.T, path string, load func(path string) (Result, error)) {
	t.Run(filepath.Base(path), func(t *testing.T) {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		text = bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))
		require.NoError(t, os.WriteFile(path, text, 0o600))
		expected, err := load(path)
		require.NoError(t, err)
		for _, saved := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
			encoded, err := saved.NewEncoder().Bytes(text)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, encoded, 0o600))
			actual, err := load(path)
			require.NoError(t, err, saved)
			require.Equal(t, expected, actual, saved)
		}
	})
}

func TestFilesWithAByteOrderMarkGiveTheSameResult(t *testing.T) {
	networkPath := createNetworkFile(t)
	directory := filepath.Dir(networkPath)
	certificatePath := filepath.Join(directory, "certificate")
	require.NoError(t, os.WriteFile(certificatePath, []byte("{}"), 0o600))
	require.NoError(t, node.WriteConfig(directory, node.DefaultConfig()))

	requireEqualInAllEncodings(t, networkPath, network.Load)
	requireEqualInAllEncodings(t, filepath.Join(directory, network.RegistryKeyFileName), identity.ReadKeyFile)
	requireEqualInAllEncodings(t, filepath.Join(directory, node.ConfigFileName), func(string) (node.Config, error) { return node.LoadConfig(directory) })
	requireEqualInAllEncodings(t, certificatePath, func(path string) ([]byte, error) { return readDocument(nil, path, maxPipedDocumentBytes) })
}
