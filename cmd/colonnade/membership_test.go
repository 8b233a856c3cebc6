package main

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
)

func runForJSON[T any](t *testing.T, input string, arguments ...string) (result T) {
	t.Helper()
	status, stdout, stderr := runWithInput(input, append(arguments, "--json")...)
	require.Zero(t, status, stderr)
	require.NoError(t, json.Unmarshal([]byte(stdout), &result))
	return result
}

func requireExit(t *testing.T, expectedStatus int, expectedMessage string, arguments ...string) {
	t.Helper()
	status, _, stderr := runWithInput("", arguments...)
	require.Equal(t, expectedStatus, status, stderr)
	require.Contains(t, stderr, expectedMessage)
}

func createNetworkFile(t *testing.T) string {
	return runForJSON[map[string]any](t, "", "network", "create", "--dir", t.TempDir(), "--scheme", "sha256")["network_file"].(string)
}

func TestCustodyCommand(t *testing.T) {
	printed := runForJSON[map[string][]int](t, "", "custody", "--node-id", "0x"+strings.Repeat("F", 64), "--groups", "4")
	require.Equal(t, map[string][]int{"columns": {1, 47, 87, 102}}, printed)
	require.Len(t, runForJSON[map[string][]int](t, "", "custody", "--node-id", "0x1")["columns"], 8)
	requireExit(t, 2, "--groups is 129", "custody", "--node-id", "0x1", "--groups", "129")
	requireExit(t, 2, "--node-id", "custody", "--node-id", "0x"+strings.Repeat("1", 65))
	requireExit(t, 2, "--node-id", "custody")
}

func TestCreateAndInitNeverReplaceKeys(t *testing.T) {
	networkPath, dataDirectory := createNetworkFile(t), t.TempDir()
	requireExit(t, 1, "already has a network", "network", "create", "--dir", filepath.Dir(networkPath))
	requireExit(t, 2, "max_blobs is 999", "network", "create", "--dir", t.TempDir(), "--max-blobs", "999")
	requireExit(t, 2, "--network", "init", "--data-dir", dataDirectory)
	arguments := []string{"init", "--network", networkPath, "--data-dir", dataDirectory}
	wrongKey := filepath.Join(filepath.Dir(networkPath), network.RegistryKeyFileName)
	requireExit(t, 1, "does not match publisher_key", append(arguments, "--publisher-key-file", wrongKey)...)
	requireExit(t, 1, "no bootstrap node", append(arguments, "--cover-thin-columns")...)

	report := runForJSON[initReport](t, "", arguments...)
	require.Len(t, report.Columns, 8)
	require.Greater(t, report.DiskBytes, int64(100e9))
	require.InEpsilon(t, 690e9, report.MonthlyTrafficBytes, 0.1)
	requireExit(t, 1, report.NodeID.String(), arguments...)
	require.NoError(t, os.Remove(filepath.Join(dataDirectory, node.ConfigFileName)))
	require.Equal(t, report.NodeID, runForJSON[initReport](t, "", arguments...).NodeID)
	require.NoError(t, os.Truncate(filepath.Join(dataDirectory, node.ConfigFileName), 0))
	requireExit(t, 1, "missing or empty", "node", "--data-dir", dataDirectory, "--listen-address", "127.0.0.1:0", "--api-address", "127.0.0.1:0")
	require.Equal(t, report.NodeID, runForJSON[initReport](t, "", arguments...).NodeID)
}

// startAndStopNode returns the node's log.
func startAndStopNode(t *testing.T, dataDirectory string) string {
	// Without these, the node would leave all later tests with GOMAXPROCS 1 and a member's heap limit.
	t.Setenv("GOMAXPROCS", "2")
	t.Setenv("GOGC", "100")
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	var log strings.Builder
	root := newRootCommand()
	root.SetArgs([]string{"node", "--data-dir", dataDirectory})
	root.SetErr(&log)
	require.NoError(t, root.ExecuteContext(stopped))
	require.Contains(t, log.String(), "node started")
	return log.String()
}

func TestNodeStartsAfterTheOriginalNetworkFileIsDeleted(t *testing.T) {
	for _, hasBootstrapNode := range []bool{false, true} {
		networkPath, dataDirectory := createNetworkFile(t), t.TempDir()
		if hasBootstrapNode {
			socket := listenOnLoopback(t)
			defer socket.Close()
			requireExit(t, 0, "", "network", "add-bootstrap", "--network", networkPath, "--public-key", basePointKey, "--address", socket.LocalAddr().String())
		}
		requireExit(t, 0, "", "init", "--network", networkPath, "--data-dir", dataDirectory, "--listen-address", "127.0.0.1:0", "--api-address", "127.0.0.1:0")
		require.NoError(t, os.RemoveAll(filepath.Dir(networkPath)))
		require.Equal(t, !hasBootstrapNode, strings.Contains(startAndStopNode(t, dataDirectory), "using the copy"))
	}
}

func TestRegistryCommandsWithoutNodes(t *testing.T) {
	networkFlag := "--network=" + createNetworkFile(t)
	first, second := identity.NodeID{1}.String(), identity.NodeID{2}.String()
	require.Equal(t, registrar.Summary{Version: 2, MemberCount: 2, AddedCount: 2},
		runForJSON[registrar.Summary](t, "", "registry", "add", networkFlag, first, second, "--stake", "300"))
	require.Equal(t, registrar.Summary{Version: 2, MemberCount: 2}, runForJSON[registrar.Summary](t, "", "registry", "add", networkFlag, first))
	require.Equal(t, registrar.Summary{Version: 3, MemberCount: 1, ChangedCount: 1, RemovedCount: 1},
		runForJSON[registrar.Summary](t, "Node ID;Stake\n"+second+";640\n", "registry", "import", networkFlag, "-", "--replace"))
	requireExit(t, 1, "is not in the registry", "registry", "remove", networkFlag, second, first)
	requireExit(t, 2, "node ID", "registry", "add", networkFlag, "0x12")
	requireExit(t, 1, "nothing was imported", "registry", "import", networkFlag, "-")
	_, listing, _ := runWithInput("", "registry", "list", networkFlag)
	require.Regexp(t, `version 3, member count 1\.\n.*\n`+second+` +640 +20 +20\n$`, listing)
}

func TestHarmfulRegistryChangesNeedConfirmation(t *testing.T) {
	t.Parallel()
	nodes := devnettest.Create(t, 1, 2)
	nodes.StartAll()
	var ids []string
	for _, described := range nodes.Nodes {
		var status node.Status
		devnettest.WaitUntil(t, "the node has every record", func() bool {
			status, _ = described.GetClient().GetNode(t.Context())
			return status.DirectoryRecordCount == len(nodes.Nodes)
		})
		ids = append(ids, status.NodeID.String())
	}
	networkFlag := "--network=" + nodes.NetworkFile
	status, _, stderr := runWithInput("node_id,stake\n"+ids[2]+",256\n"+ids[3]+",256\n", "registry", "import", networkFlag, "-", "--replace")
	require.Equal(t, 1, status)
	require.Contains(t, stderr, "removes a publisher: "+ids[0])
	require.Contains(t, stderr, "2 of 4 bootstrap nodes")
	rise := []string{"registry", "add", networkFlag, ids[2], "--stake", "3200"}
	requireExit(t, 1, "pass --yes", rise...)
	dryRun := runForJSON[registrar.Change](t, "", append(rise, "--dry-run", "--yes")...)
	require.False(t, dryRun.IsApplied)
	require.Len(t, dryRun.Impact.Hazards, 1)
	require.EqualValues(t, 1, runForJSON[map[string]any](t, "", "registry", "list", networkFlag)["version"])
	require.Equal(t, registrar.Summary{Version: 2, MemberCount: 4, ChangedCount: 1, IsSent: true}, runForJSON[registrar.Summary](t, "", append(rise, "--yes")...))

	file, err := network.Load(nodes.NetworkFile)
	require.NoError(t, err)
	requireExit(t, 1, "expected its node ID "+file.Bootstrap[0].GetNodeID().String(),
		"registry", "add", networkFlag, "--yes", identity.NodeID(file.Bootstrap[0].PublicKey).String())

	requireExit(t, 0, "", "registry", "add", networkFlag, identity.NodeID{1}.String())
	require.Contains(t, runForJSON[registrar.CommitteeDescription](t, "", "registry", "committee", networkFlag).Voters, registrar.Voter{NodeID: identity.NodeID{1}})
	requireExit(t, 1, "no member can be seated", "registry", "committee", networkFlag, "--reseat", "--offline")
	for range 2 {
		require.EqualValues(t, 4, runForJSON[registrar.Summary](t, "", "registry", "committee", networkFlag, "--reseat").Version)
	}
	require.Len(t, runForJSON[registrar.CommitteeDescription](t, "", "registry", "committee", networkFlag).Voters, 3)
}

func listenOnLoopback(t *testing.T) net.PacketConn {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	require.NoError(t, err)
	return socket
}

// startDaemon runs a node until the test ends or stop is called.
func startDaemon(t *testing.T, dataDirectory string, socket net.PacketConn) (running *daemon.Daemon, stop func()) {
	config, err := node.LoadConfig(dataDirectory)
	require.NoError(t, err)
	config.APIAddress = "127.0.0.1:0"
	running, err = daemon.Open(node.Options{DataDirectory: dataDirectory, Config: config, PacketConn: socket})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- running.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(stop)
	return running, stop
}

func getNodeStatus(t *testing.T, running *daemon.Daemon) (status node.Status) {
	response, err := http.Get(running.API.GetURL() + "/v1/node")
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&status))
	return status
}

func TestNetworkSetUpWithCommands(t *testing.T) {
	networkPath, socket := createNetworkFile(t), listenOnLoopback(t)
	networkFlag := "--network=" + networkPath
	// The nodes get only the network file, so the registry must travel over the network.
	publicPath := filepath.Join(t.TempDir(), network.FileName)
	require.NoError(t, os.Link(networkPath, publicPath))
	first := runForJSON[initReport](t, "", "init", "--network", publicPath, "--data-dir", t.TempDir())
	second := runForJSON[initReport](t, "", "init", "--network", publicPath, "--data-dir", t.TempDir())
	for _, path := range []string{networkPath, publicPath} {
		requireExit(t, 0, "", "network", "add-bootstrap", "--network", path, "--public-key", first.PublicKey.String(), "--address", socket.LocalAddr().String())
	}
	bootstrap, _ := startDaemon(t, first.DataDirectory, socket)
	member, stopMember := startDaemon(t, second.DataDirectory, listenOnLoopback(t))
	require.True(t, runForJSON[registrar.Summary](t, "", "registry", "add", networkFlag, "--group-count=40", first.NodeID.String(), second.NodeID.String()).IsSent)
	require.NoError(t, member.OfferGroupCount(t.Context(), 40))
	require.ErrorContains(t, member.OfferGroupCount(t.Context(), 41), "does not consent")
	require.Eventually(t, func() bool { return getNodeStatus(t, bootstrap).DirectoryRecordCount == 2 }, time.Minute, 20*time.Millisecond)

	third := runForJSON[initReport](t, "", "init", "--network", publicPath, "--data-dir", t.TempDir(), "--cover-thin-columns")
	require.NotSubset(t, getNodeStatus(t, member).AdvertisedColumns, third.Columns)

	// A lost registry file is replaced by the network's version.
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(networkPath), network.RegistryFileName)))
	require.Equal(t, registrar.Summary{Version: 3, MemberCount: 3, AddedCount: 1, IsSent: true},
		runForJSON[registrar.Summary](t, "", "registry", "add", networkFlag, third.NodeID.String()))

	startDaemon(t, third.DataDirectory, listenOnLoopback(t))
	require.Eventually(t, func() bool { return getNodeStatus(t, bootstrap).DirectoryRecordCount == 3 }, time.Minute, 20*time.Millisecond)
	stopMember()
	require.NoError(t, os.RemoveAll(filepath.Join(second.DataDirectory, node.StoreDirectoryName)))
	member, _ = startDaemon(t, second.DataDirectory, listenOnLoopback(t))
	var columns []int
	require.Eventually(t, func() bool { columns = getNodeStatus(t, member).AdvertisedColumns; return columns != nil }, time.Minute, 20*time.Millisecond)
	require.Len(t, columns, 40, "first set after a start with an empty disk")
}
