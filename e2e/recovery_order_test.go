package e2e

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// Either version would let a lost update supersede a later launch.
func TestWrongClockSignsNoUpdateAndNoLaunch(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	version := n.loadOperatorFile().GetConfigurationVersion()
	openRegistrar := func(offset time.Duration) *registrar.Registrar {
		return &registrar.Registrar{Network: n.loadOperatorFile(), Progress: io.Discard, Clock: func() time.Time { return time.Now().Add(offset) }}
	}
	update := registrar.Update{Change: network.Change{MaxRows: 3}}
	for _, offset := range []time.Duration{365 * 24 * time.Hour, -time.Hour} {
		_, err := openRegistrar(offset).UpdateConfiguration(t.Context(), update)
		require.ErrorContains(t, err, "correct the wrong clocks")
		require.ErrorContains(t, openRegistrar(offset).SignLaunchUpdate(t.Context(), version, network.Change{}), "correct the wrong clocks")
	}
	require.Equal(t, version, n.loadOperatorFile().GetConfigurationVersion())

	updated, err := openRegistrar(-20*time.Second).UpdateConfiguration(t.Context(), update)
	require.NoError(t, err)
	require.Less(t, updated.GetConfigurationVersion(), uint64(time.Now().UnixMicro()), "a refused version was reserved")
}

func TestLostRegistryReplacesNoneThatWasSignedOfflineAfterALaunch(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	lostID, addedID := identity.NodeID{1}.String(), identity.NodeID{2}.String()
	var offlineFile string
	n, returning, _ := launchWithoutLostChanges(t, func(n *operatedNetwork) {
		offlineFile = n.copyOperatorDirectory()
		for stake := range 3 {
			n.requireRegistryEdit("add", lostID, fmt.Sprint("--stake=", stake+1))
		}
	})
	addition := []string{"registry", "add", addedID, "--yes", "--offline", "--network", offlineFile}
	requireSuccess(t, addition...)
	requireFailure(t, "conflicting changes", "registry", "send", "--network", offlineFile)
	for _, name := range []string{network.UpdatesFileName, network.RegistryFileName} {
		copyFile(t, getSiblingPath(n.operatorFile, name), getSiblingPath(offlineFile, name))
	}
	requireSuccess(t, addition...)
	requireSuccess(t, "registry", "send", "--network", offlineFile)

	n.startNode(returning, executable)
	n.waitForConfiguration(returning)
	n.waitUntilReady(returning)
	members := requireSuccess(t, "registry", "list", "--network", n.clientFile)
	require.Contains(t, members, addedID)
	require.NotContains(t, members, lostID)
}

func TestLaunchSupersedesALostRegistry(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	lostID := identity.NodeID{1}.String()
	n, returning, _ := launchWithoutLostChanges(t, func(n *operatedNetwork) { n.requireRegistryEdit("add", lostID) })
	n.startNode(returning, executable)
	n.waitForConfiguration(returning)
	n.waitUntilReady(returning)
	n.requirePublication(1003)
	require.NotContains(t, requireSuccess(t, "registry", "list", "--network", n.clientFile), lostID)
}

// The members that are still down may have confirmed changes with a lower version.
func TestNodesWithoutARegistryTakeAnUnconfirmedOneOnlyAfterAConfirmation(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	addition := []string{"registry", "add", n.listNodeIDs(n.Nodes[7])[0], "--stake=2", "--yes", "--network", n.operatorFile}
	requireSuccess(t, append(addition, "--offline")...)
	require.NoError(t, os.Remove(getSiblingPath(n.NetworkFile, network.RegistryFileName)))
	n.restartNodes(nil, n.Nodes)
	for _, described := range n.Nodes { // None catches up without a registry.
		n.startNode(described, executable)
		waitForStatus(t, described)
	}
	const refusal = "bootstrap nodes have no registry"
	requireFailure(t, refusal, "registry", "send", "--network", n.operatorFile)
	requireFailure(t, refusal, addition...)
	n.requireRefusal(refusal)

	n.updateNetwork("--yes")
	n.waitForAllRecords(n.Nodes)
}

// The rotation has signed the earlier members with its new key, and would replace any later registry of the old one.
func TestNoRegistryChangeIsConfirmedWhileARotationIsSignedButNotSent(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	otherFile := n.copyOperatorDirectory()
	n.interruptRegistryKeyRotation()

	addedID := identity.NodeID{1}.String()
	addition := []string{"registry", "add", addedID, "--yes", "--network", otherFile}
	requireFailure(t, "in progress or was interrupted", addition...)
	requireSuccess(t, "network", "update", "--network", otherFile)
	requireSuccess(t, addition...)
	requireFailure(t, "Conflicting updates", "network", "update", "--rotate-registry-key", "--network", n.operatorFile)
	require.Contains(t, requireSuccess(t, "registry", "list", "--network", n.clientFile), addedID)
}

// The command was killed after its reservation had reached one voter, so the last update is still confirmed.
func TestUpdateWithoutAChangeAbandonsTheReservationOfOneVoter(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	n.updateNetwork("--max-blobs=3")
	file := n.loadOperatorFile()
	registryKey, err := file.ReadRegistryKey(file.GetSiblingPath(network.RegistryKeyFileName))
	require.NoError(t, err)
	voterKey, err := identity.ReadKeyFile(filepath.Join(n.Nodes[4].DataDirectory, identity.KeyFileName))
	require.NoError(t, err)
	source, err := reader.Open(reader.Options{Network: file})
	require.NoError(t, err)
	defer source.Close()
	directory, err := source.RefreshDirectory(t.Context())
	require.NoError(t, err)
	reservation := file.SignReservation(registryKey, file.GetConfigurationVersion()+1)
	voter := source.Connect(directory.GetRecord(identity.GetNodeID(voterKey)))
	_, err = remote.RequestReservation(t.Context(), voter, &wire.ReservationRequest{Configuration: reservation[:]})
	require.NoError(t, err)

	n.updateNetwork()
	n.requireRegistryEdit("add", identity.NodeID{1}.String())
	n.requirePublication(1001)
}
