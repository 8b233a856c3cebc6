package main

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/longtest"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/registrar"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// copyOperatorFiles copies the network file and the named files beside it, and returns the new network file.
func copyOperatorFiles(t *testing.T, networkPath string, names ...string) string {
	directory := t.TempDir()
	for _, name := range append(names, network.FileName) {
		content, err := os.ReadFile(filepath.Join(filepath.Dir(networkPath), name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	return filepath.Join(directory, network.FileName)
}

// startNetworkWithOperators starts a network, and returns the network files of two copies of the operator's directory.
func startNetworkWithOperators(t *testing.T) (paths [2]string) {
	nodes := devnettest.Create(t, 1, 2)
	nodes.StartAll()
	nodes.Publish(100)
	for index := range paths {
		paths[index] = copyOperatorFiles(t, nodes.NetworkFile, network.RegistryKeyFileName, network.RegistryFileName)
	}
	return paths
}

func TestRegistriesOfTwoOfflineCopiesLoseNoChange(t *testing.T) {
	t.Parallel()
	paths := startNetworkWithOperators(t)
	addMember := func(path string, id byte, flags ...string) []string {
		return append([]string{"registry", "add", "--network", path, "--yes", identity.NodeID{id}.String()}, flags...)
	}
	// The machine that sends has only registry.bin.
	sendFile := func(path string) []string {
		return []string{"registry", "send", "--network", copyOperatorFiles(t, path, network.RegistryFileName)}
	}
	requireExit(t, 0, "", addMember(paths[0], 1, "--offline")...)
	requireExit(t, 0, "", addMember(paths[1], 2, "--offline")...)
	requireExit(t, 0, "", sendFile(paths[0])...)
	requireExit(t, 1, "conflicting changes", sendFile(paths[1])...)
	requireExit(t, 0, "", addMember(paths[1], 3, "--offline")...)
	requireExit(t, 1, identity.NodeID{1}.String(), sendFile(paths[1])...)

	requireExit(t, 0, "", addMember(paths[0], 4, "--offline")...)
	requireExit(t, 0, "", addMember(paths[0], 5, "--offline")...)
	requireExit(t, 0, "", sendFile(paths[0])...)
	requireExit(t, 1, "conflicting changes", addMember(paths[1], 6)...)
	requireExit(t, 1, "conflicting changes", "network", "update", "--network", paths[1], "--max-blobs=4")

	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(paths[1]), network.RegistryFileName)))
	requireExit(t, 0, "", addMember(paths[1], 2)...)
	require.Equal(t, 9, runForJSON[registrar.Summary](t, "", addMember(paths[0], 3)...).MemberCount)
}

func TestConcurrentUpdatesNeverShareAVersion(t *testing.T) {
	t.Parallel()
	paths := startNetworkWithOperators(t)
	for _, flag := range []string{"--max-blobs=4", "--max-blobs=5", "--max-blobs=6", "--rotate-registry-key"} {
		var commands sync.WaitGroup
		var statuses [2]int
		var messages [2]string
		for index, flag := range []string{flag, "--max-blobs=8"} {
			commands.Go(func() {
				statuses[index], _, messages[index] = runWithInput("", "network", "update", "--network", paths[index], flag)
			})
		}
		commands.Wait()
		require.Contains(t, statuses, 0, messages)
		for index, path := range paths {
			if statuses[index] != 0 {
				require.Regexp(t, "was discarded|does not match registry_key", messages[index])
			}
			own, err := network.Load(path)
			require.NoError(t, err)
			other, err := network.Load(paths[1-index])
			require.NoError(t, err)
			_, err = own.ApplyUpdates(other.EncodeUpdates())
			require.NoError(t, err)
			_, err = own.ReadRegistryKey(own.GetSiblingPath(network.RegistryKeyFileName))
			require.NoError(t, err)
		}
	}
}

// runOnBothSidesOfAPartition runs a command from each of two copies of the operator's
// directory, which reach different nodes, and reports whether both succeeded.
func runOnBothSidesOfAPartition(t *testing.T, prepareCommand func(path string, index int) []string) bool {
	nodes := devnettest.Create(t, 1, 2)
	stops := nodes.StartAll()
	nodes.Publish(100)
	for _, stop := range stops {
		stop()
	}
	var statuses [2]int
	for index := range statuses {
		path := copyOperatorFiles(t, nodes.NetworkFile, network.RegistryKeyFileName, network.RegistryFileName)
		_, stop := nodes.StartNode(nodes.GetOptions(index))
		var message string
		statuses[index], _, message = runWithInput("", append(prepareCommand(path, index), "--network", path)...)
		t.Log(message)
		stop()
	}
	return statuses == [2]int{}
}

func TestOnlyOneSideOfAPartitionAcceptsARegistryVersion(t *testing.T) {
	t.Parallel()
	isSplit := runOnBothSidesOfAPartition(t, func(path string, index int) []string {
		requireExit(t, 0, "", "registry", "add", "--network", path, "--yes", "--offline", identity.NodeID{1, byte(index)}.String())
		return []string{"registry", "send"}
	})
	knownbug.ExpectFailure(t, "L19", func(t testing.TB) { require.False(t, isSplit) })
}

// Each copy sends an update that an interrupted command has signed.
func TestOnlyOneSideOfAPartitionAcceptsAnUpdate(t *testing.T) {
	t.Parallel()
	isSplit := runOnBothSidesOfAPartition(t, func(path string, index int) []string {
		file, err := network.Load(path)
		require.NoError(t, err)
		key, err := file.ReadRegistryKey(file.GetSiblingPath(network.RegistryKeyFileName))
		require.NoError(t, err)
		updated, err := file.SignUpdate(key, network.Change{MaxRows: 4 + index})
		require.NoError(t, err)
		require.NoError(t, updated.SaveUpdates())
		return []string{"network", "update"}
	})
	knownbug.ExpectFailure(t, "W19", func(t testing.TB) { require.False(t, isSplit) })
}

func TestDirectoryRestoredWithoutItsUpdatesWorksAfterARegistryKeyRotation(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	paths := startNetworkWithOperators(t)
	requireExit(t, 0, "", "network", "update", "--network", paths[0], "--rotate-registry-key")
	restored := copyOperatorFiles(t, paths[0], network.RegistryKeyFileName)
	requireExit(t, 0, "", "registry", "add", "--network", restored, "--yes", identity.NodeID{1}.String())
	requireExit(t, 0, "", "registry", "list", "--network", restored, "--offline")

	withoutUpdates := copyOperatorFiles(t, restored, network.RegistryFileName)
	report := runForJSON[initReport](t, "", "init", "--network", withoutUpdates, "--data-dir", t.TempDir(), "--port-mapping=false")
	newcomer, _ := startDaemon(t, report.DataDirectory, listenOnLoopback(t))
	devnettest.WaitUntil(t, "the new node has the update", func() bool { return getNodeStatus(t, newcomer).ConfigurationVersion == 1 })
	requireExit(t, 0, "", "registry", "send", "--network", withoutUpdates)
}

func TestEarlierUpdateDoesNotHideABootstrapNodesNewAddress(t *testing.T) {
	t.Parallel()
	paths := startNetworkWithOperators(t)
	file, err := network.Load(paths[0])
	require.NoError(t, err)
	silent := listenOnLoopback(t)
	defer silent.Close()
	key, address := round.Hash(file.Bootstrap[0].PublicKey).String(), file.Bootstrap[0].Addresses[0]
	arguments := []string{"network", "update", "--network", paths[0], fmt.Sprintf("--add-bootstrap=%s=%s", key, silent.LocalAddr())}
	for _, other := range file.Bootstrap[1:] {
		arguments = append(arguments, "--remove-bootstrap", round.Hash(other.PublicKey).String())
	}
	requireExit(t, 0, "", arguments...)

	edited := copyOperatorFiles(t, paths[0], network.UpdatesFileName)
	requireExit(t, 1, "a signed update overrides", "network", "remove-bootstrap", "--network", edited, "--public-key", key)
	requireExit(t, 0, "", "network", "add-bootstrap", "--network", edited, "--public-key", key, "--address", address)
	requireExit(t, 0, "", "registry", "list", "--network", edited)

	requireExit(t, 0, "", "network", "update", "--network", paths[0], fmt.Sprintf("--add-bootstrap=%s=%s", key, address))
	updated, err := network.Load(paths[0])
	require.NoError(t, err)
	require.Equal(t, file.Bootstrap[:1], updated.Bootstrap)
}

func TestReseatingAHealthyCommitteeKeepsUnstartedMembersOut(t *testing.T) {
	t.Parallel()
	paths := startNetworkWithOperators(t)
	requireExit(t, 0, "", "registry", "committee", "--network", paths[0], "--reseat")
	requireExit(t, 0, "", "registry", "add", "--network", paths[0], "--yes", identity.NodeID{1}.String())
	voters := runForJSON[registrar.CommitteeDescription](t, "", "registry", "committee", "--network", paths[0]).Voters
	require.NotContains(t, voters, registrar.Voter{NodeID: identity.NodeID{1}})
}
