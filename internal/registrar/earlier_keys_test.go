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

func TestUpdateAddsTheKeyThatARotationOfAnEarlierReleaseOmitted(t *testing.T) {
	for name, test := range map[string]struct{ isRotation, isFileOutdated bool }{
		"plain update": {}, "rotation": {isRotation: true}, "outdated file": {isFileOutdated: true},
	} {
		t.Run(name, func(t *testing.T) {
			generated := generateNetwork(t, 1)
			file, keys := generated.File, []ed25519.PrivateKey{generated.PublisherKey}
			file.Path = filepath.Join(t.TempDir(), network.FileName)
			keyPath := file.GetSiblingPath(network.PublisherKeyFileName)
			require.NoError(t, identity.WriteKeyFile(keyPath, keys[0]))
			signUpdate := func(isRotation, omitsKeys bool) network.Change {
				u := &updater{Registrar: &Registrar{Network: file}, Update: Update{RotatesPublisherKey: isRotation, Change: network.Change{HasBase: true}}}
				_, err := u.prepareKeys()
				require.NoError(t, err)
				if omitsKeys {
					u.Change.EncryptedEarlierKey = nil
				}
				file, err = file.SignUpdate(generated.RegistryKey, u.Change)
				require.NoError(t, err)
				require.NoError(t, u.getPublisherKeyFile().promoteSuccessor(file.PublisherKey))
				if isRotation {
					key, err := file.ReadPublisherKey(keyPath)
					require.NoError(t, err)
					keys = slices.Insert(keys, 0, key)
				}
				return u.Change
			}
			signUpdate(true, true)
			signUpdate(true, true)
			omittedCount := 1
			if test.isFileOutdated {
				omittedCount = 2
				require.NoError(t, os.Remove(keyPath+".old"))
				require.NoError(t, identity.WriteKeyFile(keyPath+".old", keys[2]))
			}
			signUpdate(test.isRotation, false)
			require.Empty(t, signUpdate(false, false).EncryptedEarlierKey)
			require.ElementsMatch(t, keys[1:len(keys)-omittedCount], file.DecryptEarlierKeys(keys[0]))
		})
	}
}
