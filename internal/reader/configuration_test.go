package reader_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/reader"
)

func TestStaleBootstrapNodesCannotHideARevocation(t *testing.T) {
	const staleCount = 3
	n := startNetwork(t, slices.Repeat([]int{8}, 3*staleCount)...)
	rotated, err := n.File.SignUpdate(n.RegistryKey, network.Change{PublisherKey: identity.GetPublicKey(n.Nodes[0].PrivateKey), HasBase: true})
	require.NoError(t, err)
	for _, mock := range n.Mocks[staleCount:] {
		mock.Configuration.Store(rotated)
	}
	file := *n.File
	file.Bootstrap = file.Bootstrap[:staleCount]
	r, err := reader.Open(reader.Options{Network: &file})
	require.NoError(t, err)
	defer r.Close()
	for _, mock := range n.Mocks[:staleCount] {
		_, err := r.ReadHeadersFrom(t.Context(), mock.Record, 0, 1)
		require.NoError(t, err)
	}
	require.False(t, r.GetNetwork().IsKeyRevoked(0))
	require.NoError(t, r.ConfirmConfiguration(t.Context()))
	require.True(t, r.GetNetwork().IsKeyRevoked(0))
}
