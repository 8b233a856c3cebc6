package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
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
				require.Regexp(t, "was discarded|was not signed|does not match registry_key", messages[index])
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

func countStoredRecords(t *testing.T, running *daemon.Daemon) int {
	encoded, err := running.Store.ReadState("directory")
	if err != nil {
		return 0
	}
	records, err := membership.DecodeSnapshot(running.Network.NetworkID, encoded)
	require.NoError(t, err)
	return len(records)
}

// A command on either side of a partition reaches one of three voters, or only the publisher.
func TestNoSideOfAPartitionWithoutAQuorumConfirmsAChange(t *testing.T) {
	t.Parallel()
	for name, prepareCommand := range map[string]func(t *testing.T, path string) []string{
		"offline registry": func(t *testing.T, path string) []string {
			requireExit(t, 0, "", "registry", "add", "--network", path, "--yes", "--offline", identity.NodeID{1}.String())
			return []string{"registry", "send"}
		},
		"interrupted update": func(t *testing.T, path string) []string {
			file, err := network.Load(path)
			require.NoError(t, err)
			key, err := file.ReadRegistryKey(file.GetSiblingPath(network.RegistryKeyFileName))
			require.NoError(t, err)
			updated, err := file.SignUpdateAt(key, round.MinClockVersion, network.Change{MaxRows: 4})
			require.NoError(t, err)
			require.NoError(t, updated.SaveUpdates())
			return []string{"network", "update"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := devnettest.Create(t, 1, 2)
			daemons, stops := make([]*daemon.Daemon, len(nodes.Nodes)), make([]func(), len(nodes.Nodes))
			for index := range nodes.Nodes {
				daemons[index], stops[index] = nodes.StartNode(nodes.GetOptions(index))
			}
			_, publication := nodes.Publish(100)
			for index, described := range nodes.Nodes {
				devnettest.WaitForAcceptance(t, described, publication.Round)
				// A publisher without a record would count as a silent voter.
				devnettest.WaitUntil(t, "the node has stored every record", func() bool { return countStoredRecords(t, daemons[index]) == len(nodes.Nodes) })
			}
			for _, stop := range stops[2:] {
				stop()
			}
			path := copyOperatorFiles(t, nodes.NetworkFile, network.RegistryKeyFileName, network.RegistryFileName)
			command := append(prepareCommand(t, path), "--network", path)
			requireExit(t, 1, "1 of the 3 voters", command...)

			// The other side confirms changes of another copy, and all nodes end with those.
			stops[0]()
			stops[1]()
			for index := 2; index < len(stops); index++ {
				nodes.StartNode(nodes.GetOptions(index))
			}
			other := copyOperatorFiles(t, nodes.NetworkFile, network.RegistryKeyFileName, network.RegistryFileName)
			requireExit(t, 0, "", "registry", "add", "--network", other, "--yes", identity.NodeID{2}.String())
			requireExit(t, 0, "", "network", "update", "--network", other, "--max-blobs=5")
			confirmed, err := network.Load(other)
			require.NoError(t, err)
			for index := range 2 {
				running, _ := nodes.StartNode(nodes.GetOptions(index))
				devnettest.WaitUntil(t, "the node has the confirmed update", func() bool {
					return running.GetNetwork().GetConfigurationHash() == confirmed.GetConfigurationHash()
				})
			}
			nodes.Publish(101)
			_, listing, _ := runWithInput("", "registry", "list", "--network", copyOperatorFiles(t, other))
			require.Contains(t, listing, identity.NodeID{2}.String())
		})
	}
}

func TestConcurrentRegistryChangesAreAllKept(t *testing.T) {
	t.Parallel()
	paths := startNetworkWithOperators(t)
	requireExit(t, 0, "", "registry", "committee", "--network", paths[0], "--reseat")
	var commands sync.WaitGroup
	var confirmed [len(paths)][]string
	for index, path := range paths {
		commands.Go(func() {
			for count := range byte(3) {
				id := identity.NodeID{1, byte(index), count}.String()
				status, _, message := runWithInput("", "registry", "add", "--network", path, "--yes", id)
				if assert.Zero(t, status, message) {
					confirmed[index] = append(confirmed[index], id)
				}
			}
		})
	}
	commands.Wait()
	for _, path := range paths {
		_, listing, _ := runWithInput("", "registry", "list", "--network", path)
		for _, id := range slices.Concat(confirmed[:]...) {
			require.Contains(t, listing, id)
		}
	}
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
	devnettest.WaitUntil(t, "the new node has the update", func() bool { return getNodeStatus(t, newcomer).ConfigurationVersion > 0 })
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
