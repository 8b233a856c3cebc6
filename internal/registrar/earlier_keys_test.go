package registrar

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/network"
)

func TestRotationKeepsTheEarlierPublisherKeysUnlessTheLastIsLost(t *testing.T) {
	generated := generateNetwork(t, 1)
	file, key := generated.File, generated.PublisherKey
	file.Path = filepath.Join(t.TempDir(), network.FileName)
	keyPath := file.GetSiblingPath(network.PublisherKeyFileName)
	require.NoError(t, identity.WriteKeyFile(keyPath, key))
	var expected []ed25519.PrivateKey
	for _, isLost := range []bool{false, false, true, false} {
		earlier := key
		if expected = slices.Insert(expected, 0, earlier); isLost {
			require.NoError(t, os.Remove(keyPath))
			expected = nil
		}
		u := &updater{Registrar: &Registrar{Network: file}, Update: Update{RotatesPublisherKey: true, Change: network.Change{HasBase: true}}}
		_, err := u.prepareKeys()
		require.NoError(t, err)
		file, err = file.SignUpdate(generated.RegistryKey, u.Change)
		require.NoError(t, err)
		require.NoError(t, u.getPublisherKeyFile().promoteSuccessor(file.PublisherKey))
		key, err = file.ReadPublisherKey(keyPath)
		require.NoError(t, err)
		require.Equal(t, expected, file.DecryptEarlierKeys(key))
		require.NotContains(t, file.DecryptEarlierKeys(earlier), key)
	}
}
