package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
)

// basePointKey is a valid Ed25519 public key.
const basePointKey = "0x5866666666666666666666666666666666666666666666666666666666666666"

func TestBootstrapNodeThatNobodyCanDialIsRefused(t *testing.T) {
	networkPath := createNetworkFile(t)
	report := runForJSON[initReport](t, "", "init", "--network", networkPath, "--data-dir", t.TempDir())
	requireAddition := func(expectedStatus int, expectedText, key, address string) {
		requireExit(t, expectedStatus, expectedText, "network", "add-bootstrap", "--network", networkPath, "--public-key", key, "--address", address)
	}
	for _, address := range []string{"192.0.2.1:7594", "[2001:db8::1]:7594", "node.example.org:7594"} {
		requireAddition(0, "", report.PublicKey.String(), address)
	}
	for _, address := range []string{"0.0.0.0:7594", "[::]:7594", "224.0.0.1:7594", "255.255.255.255:7594", "192.0.2.1:0"} {
		requireAddition(2, "cannot be dialed", report.PublicKey.String(), address)
	}
	requireAddition(2, "is no public key", report.NodeID.String(), "192.0.2.1:7594")
}

func TestFirstNodeCopiesTheBootstrapNodesAtItsStart(t *testing.T) {
	networkPath, dataDirectory := createNetworkFile(t), t.TempDir()
	requireExit(t, 0, "", "init", "--network", networkPath, "--data-dir", dataDirectory, "--listen-address", "127.0.0.1:0", "--api-address", "127.0.0.1:0")
	socket := listenOnLoopback(t)
	defer socket.Close()
	requireExit(t, 0, "", "network", "add-bootstrap", "--network", networkPath, "--public-key", basePointKey, "--address", socket.LocalAddr().String())
	startAndStopNode(t, dataDirectory)
	copied, err := network.Load(filepath.Join(dataDirectory, network.FileName))
	require.NoError(t, err)
	require.Len(t, copied.Bootstrap, 1)
}
