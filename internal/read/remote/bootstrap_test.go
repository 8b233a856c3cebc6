package remote_test

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

func TestQuickFirstVisitIsNotTheOnlyOne(t *testing.T) {
	file := &network.File{}
	for range 4 {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		node, err := transport.Open(transport.Options{PrivateKey: privateKey, ListenAddress: "127.0.0.1:0"})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, node.Close()) })
		file.Bootstrap = append(file.Bootstrap, network.BootstrapNode{PublicKey: publicKey, Addresses: node.GetAddresses()})
	}
	visitCount := 0
	require.NoError(t, remote.VisitBootstrapNodes(t.Context(), file, func(context.Context, remote.Connection) error {
		visitCount++
		return nil
	}))
	require.Equal(t, 3, visitCount)
}

func TestBootstrapNodeThatRefusesAConnectionIsDialedAgain(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	node, err := transport.Open(transport.Options{PrivateKey: privateKey, ListenAddress: "127.0.0.1:0"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	node.SetLimits(transport.Limits{MemberConnections: 1})
	go func() {
		for node.GetStatus().RefusedCount == 0 && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		node.SetLimits(transport.GetMemberLimits())
	}()
	file := &network.File{}
	file.Bootstrap = []network.BootstrapNode{{PublicKey: publicKey, Addresses: node.GetAddresses()}}
	require.NoError(t, remote.VisitBootstrapNodes(t.Context(), file, func(context.Context, remote.Connection) error { return nil }))
	require.Positive(t, node.GetStatus().RefusedCount)
}
