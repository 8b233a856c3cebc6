package identity

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

var (
	testKey     = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	otherKey    = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, 32))
	testNetwork = round.Hash{7}
)

func createDataDirectory(t *testing.T) (dataDirectory, keyPath string) {
	dataDirectory = filepath.Join(t.TempDir(), "node")
	require.NoError(t, Create(dataDirectory, testNetwork, testKey))
	return dataDirectory, filepath.Join(dataDirectory, KeyFileName)
}

func TestKeyIsWrittenOnce(t *testing.T) {
	dataDirectory, keyPath := createDataDirectory(t)
	require.ErrorIs(t, Create(dataDirectory, testNetwork, otherKey), fs.ErrExist)
	require.ErrorIs(t, WriteKeyFile(keyPath, otherKey), fs.ErrExist)
	key, err := Load(dataDirectory, testNetwork)
	require.NoError(t, err)
	require.Equal(t, testKey, key)
	info, err := os.Stat(keyPath)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
	entries, err := os.ReadDir(dataDirectory)
	require.NoError(t, err)
	require.Len(t, entries, 2)
}

func TestLostKeyIsNotReplaced(t *testing.T) {
	dataDirectory, keyPath := createDataDirectory(t)
	require.NoError(t, os.Remove(keyPath))
	_, err := Load(dataDirectory, testNetwork)
	require.ErrorContains(t, err, "restore it from a backup")
	require.ErrorIs(t, Create(dataDirectory, testNetwork, otherKey), fs.ErrExist)
	require.NoFileExists(t, keyPath)
}

func TestForeignKeyOrNetworkIsRejected(t *testing.T) {
	dataDirectory, keyPath := createDataDirectory(t)
	_, err := Load(dataDirectory, round.Hash{8})
	require.ErrorContains(t, err, "belongs to network "+testNetwork.String())
	require.NoError(t, os.Remove(keyPath))
	require.NoError(t, WriteKeyFile(keyPath, otherKey))
	_, err = Load(dataDirectory, testNetwork)
	require.ErrorContains(t, err, "belongs to node "+GetNodeID(testKey).String())
}

func TestRestoredKeyBindsAnEmptyDirectory(t *testing.T) {
	dataDirectory := t.TempDir()
	require.NoError(t, WriteKeyFile(filepath.Join(dataDirectory, KeyFileName), testKey))
	_, err := Load(dataDirectory, testNetwork)
	require.NoError(t, err)
	_, err = Load(dataDirectory, round.Hash{8})
	require.Error(t, err)
}

func TestEveryDamagedKeyByteIsDetected(t *testing.T) {
	for index := range testKey {
		damaged := bytes.Clone(testKey)
		damaged[index] ^= 1
		_, err := parseKey(hex.EncodeToString(damaged))
		require.Error(t, err, "byte %d", index)
	}
}

func FuzzParseKey(f *testing.F) {
	f.Add(hex.EncodeToString(testKey) + "\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := parseKey(text); err == nil {
			require.True(t, ed25519.Verify(GetPublicKey(key), nil, ed25519.Sign(key, nil)))
		}
	})
}
