package node_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestColumnOfARevokedRoundIsNotServedByHash(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := devnettest.Create(t, 1, 1)
		_, stopPublisher := n.StartNode(n.GetOptions(0))
		_, stopMember := n.StartNode(n.GetOptions(2))
		options := n.GetOptions(1)
		hub, stopHub := n.StartNode(options)
		devnettest.WaitForAcceptance(t, n.Nodes[1], 1)
		_, publication := n.Publish(1000)
		reference, err := round.ParseReference(publication.Reference)
		require.NoError(t, err)
		devnettest.WaitForAcceptance(t, n.Nodes[1], reference.Round.Number)
		base, err := hub.ReadHeader(t.Context(), round.ID{Number: 1})
		require.NoError(t, err)
		file := hub.GetNetwork()
		stopPublisher()
		stopMember()
		stopHub()

		registryKey, err := identity.ReadKeyFile(file.GetSiblingPath(network.RegistryKeyFileName))
		require.NoError(t, err)
		// The first rotation revokes the round. The base of the second one extends the chain beyond its number.
		for range 2 {
			publicKey, key, err := ed25519.GenerateKey(nil)
			require.NoError(t, err)
			file, err = file.SignUpdate(registryKey, network.Change{NewestRound: base.Number, PublisherKey: publicKey, HasBase: true, BaseHeader: base.Encode()})
			require.NoError(t, err)
			term := round.Term{Configuration: file.GetConfigurationVersion(), Counter: 1}
			base, err = round.HeaderFields{NetworkID: file.NetworkID, Parent: round.ID{Number: 100, Hash: round.Hash{1}}, ReleasedAt: time.Now(), Term: term}.Sign(key)
			require.NoError(t, err)
		}
		require.NoError(t, file.SaveUpdates())
		hub, _ = n.StartNode(options)
		_, err = hub.ReadHeader(t.Context(), reference.Round)
		require.ErrorIs(t, err, node.ErrBackfilling)

		_, err = hub.ReadColumn(t.Context(), reference.Round, 0)
		require.Error(t, err, "column 0 of the revoked round is served")
	})
}
