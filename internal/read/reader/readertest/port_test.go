package readertest

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
)

func TestStoppedNodeKeepsItsPort(t *testing.T) {
	node := StartNetwork(t, network.Settings{Scheme: "sha256"}, 128).Mocks[0]
	node.Stop()
	_, err := transport.ListenUDP(node.Record.Addresses[0])
	require.ErrorIs(t, err, syscall.EADDRINUSE)
}
