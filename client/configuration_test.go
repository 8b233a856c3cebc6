package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

func TestStaleBootstrapNodesCannotHideARevocation(t *testing.T) {
	const staleCount = 4
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, slices.Repeat([]int{round.ColumnCount}, 3*staleCount)...)
	n.Publish(0, []byte("signed with the revoked key"))
	rotated, err := n.File.SignUpdate(n.RegistryKey, network.Change{PublisherKey: identity.GetPublicKey(n.Nodes[0].PrivateKey), HasBase: true})
	require.NoError(t, err)
	for _, mock := range n.Mocks[staleCount:] {
		mock.Configuration.Store(rotated)
	}
	file := *n.File
	file.Bootstrap = file.Bootstrap[:staleCount]
	require.NoError(t, file.Save())
	opened, err := client.Open(file.Path, client.Options{Timeout: 5 * time.Second})
	require.NoError(t, err)
	defer opened.Close()
	_, err = opened.Sample(t.Context(), client.SampleOptions{})
	require.ErrorContains(t, err, "no node that answered has a round")
}
