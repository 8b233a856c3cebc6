package main

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestLeadingZeroDoesNotMakeANumberOctal(t *testing.T) {
	networkFlag := "--network=" + createNetworkFile(t)
	requireExit(t, 0, "", "registry", "add", networkFlag, identity.NodeID{1}.String(), "--stake", "0500")
	_, listing, _ := runWithInput("", "registry", "list", networkFlag)
	require.Contains(t, listing, " 500 ")
}

func TestBootstrapEntriesWithOneKeyKeepAllAddresses(t *testing.T) {
	text, err := os.ReadFile(createNetworkFile(t))
	require.NoError(t, err)
	addresses := []string{"/ip4/127.0.0.1/udp/1/quic-v1", "/ip6/::1/udp/1/quic-v1"}
	for _, address := range addresses {
		text = fmt.Appendf(text, "[[bootstrap]]\npublic_key = '%s'\naddresses = ['%s']\n", round.Hash{1}, address)
	}
	file, err := network.Parse(text)
	require.NoError(t, err)
	require.Equal(t, addresses, file.Bootstrap[0].Addresses)
}

func TestUpdateRefusesANodeIDAsABootstrapKey(t *testing.T) {
	t.Parallel()
	file, err := network.Load(startNetworkWithOperators(t)[0])
	require.NoError(t, err)
	listed := file.Bootstrap[0]
	requireExit(t, 1, "is a member's node ID", "network", "update", "--network", file.Path, fmt.Sprintf("--add-bootstrap=%s=%s", listed.GetNodeID(), listed.Addresses[0]))
	requireExit(t, 1, "cannot be dialed", "network", "update", "--network", file.Path, "--add-bootstrap="+basePointKey+"=0.0.0.0:7594")
}

func TestResentBootstrapUpdateReachesTheNetworkFile(t *testing.T) {
	t.Parallel()
	file, err := network.Load(startNetworkWithOperators(t)[0])
	require.NoError(t, err)
	key, err := file.ReadRegistryKey(file.GetSiblingPath(network.RegistryKeyFileName))
	require.NoError(t, err)
	updated, err := file.SignUpdate(key, network.Change{RemovedBootstrap: []ed25519.PublicKey{file.Bootstrap[0].PublicKey}})
	require.NoError(t, err)
	require.NoError(t, updated.SaveUpdates())
	requireExit(t, 0, "", "network", "update", "--network", file.Path)
	distributed, err := network.Load(copyOperatorFiles(t, file.Path))
	require.NoError(t, err)
	require.Equal(t, file.Bootstrap[1:], distributed.Bootstrap)
}

func TestRotationDoesNotReuseTheKeyOfAFailedOne(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	path := startNetworkWithOperators(t)[0]
	leaked := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	require.NoError(t, identity.WriteKeyFile(filepath.Join(filepath.Dir(path), network.RegistryKeyFileName+".new"), leaked))
	printed := runForJSON[map[string]any](t, "", "network", "update", "--network", path, "--rotate-registry-key")
	require.NotEqual(t, round.Hash(identity.GetPublicKey(leaked)).String(), printed["registry_key"])
}

func TestRotationReplacesTheTargetOfALinkedKey(t *testing.T) {
	t.Parallel()
	path := startNetworkWithOperators(t)[0]
	link, target := filepath.Join(filepath.Dir(path), network.RegistryKeyFileName), filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.Rename(link, target))
	require.NoError(t, os.Symlink(target, link))
	requireExit(t, 0, "", "network", "update", "--network", path, "--rotate-registry-key")
	file, err := network.Load(path)
	require.NoError(t, err)
	for _, keyPath := range []string{target, link} {
		_, err = file.ReadRegistryKey(keyPath)
		require.NoError(t, err)
	}
}
