package node_test

import (
	"crypto/ed25519"
	"io"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// The member stores a forged header before it learns of the rotation.
func TestStoredHeaderIsRefusedOnceARotationRevokesIt(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := devnettest.Create(t, 1, 1)
		_, stopPublisher := n.StartNode(n.GetOptions(0))
		_, stopHub := n.StartNode(n.GetOptions(1))
		options := n.GetOptions(2)
		member, stopMember := n.StartNode(options)
		devnettest.WaitForAcceptance(t, n.Nodes[2], 2)
		stopPublisher()
		stopHub()
		base, err := member.ReadHeader(t.Context(), round.ID{Number: 2})
		require.NoError(t, err)
		file := member.GetNetwork()
		leakedKey, err := identity.ReadKeyFile(file.GetSiblingPath(network.PublisherKeyFileName))
		require.NoError(t, err)
		registryKey, err := identity.ReadKeyFile(file.GetSiblingPath(network.RegistryKeyFileName))
		require.NoError(t, err)
		forged, err := round.HeaderFields{NetworkID: file.NetworkID, ReleasedAt: time.Now(), Term: round.Term{Counter: math.MaxUint64}}.Sign(leakedKey)
		require.NoError(t, err)
		require.NoError(t, member.Store.Commit(store.Batch{Header: forged}))
		_, err = member.ReadHeader(t.Context(), forged.ID)
		require.NoError(t, err)
		stopMember()

		newKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		rotated, err := file.SignUpdate(registryKey, network.Change{PublisherKey: identity.GetPublicKey(newKey), HasBase: true, BaseHeader: base.Encode()})
		require.NoError(t, err)
		require.NoError(t, rotated.SaveUpdates())
		member, _ = n.StartNode(options)
		for _, id := range []round.ID{base.ID, base.GetParentID()} {
			_, err = member.ReadHeader(t.Context(), id)
			require.NoError(t, err)
		}
		_, err = member.ReadHeader(t.Context(), forged.ID)
		require.ErrorIs(t, err, node.ErrBackfilling)
	})
}

// The hub misses a rotation that revokes round 2, and a second one whose base is above that number.
func TestRevokedRoundBelowALaterBaseIsNotServedByNumber(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := devnettest.Create(t, 1, 1)
		_, stopPublisher := n.StartNode(n.GetOptions(0))
		_, stopMember := n.StartNode(n.GetOptions(2))
		options := n.GetOptions(1)
		hub, stopHub := n.StartNode(options)
		devnettest.WaitForAcceptance(t, n.Nodes[1], 1)
		devnettest.WaitForAcceptance(t, n.Nodes[1], 2)
		base, err := hub.ReadHeader(t.Context(), round.ID{Number: 1})
		require.NoError(t, err)
		file, kept := hub.GetNetwork(), base.ID
		stopPublisher()
		stopMember()
		stopHub()

		registryKey, err := identity.ReadKeyFile(file.GetSiblingPath(network.RegistryKeyFileName))
		require.NoError(t, err)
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
		_, err = hub.GetRound(t.Context(), 2)
		require.ErrorIs(t, err, node.ErrBackfilling)
		_, err = hub.ReadColumn(t.Context(), round.ID{Number: 2}, 0)
		require.ErrorIs(t, err, node.ErrBackfilling)
		column, err := hub.ReadColumn(t.Context(), round.ID{Number: 1}, 0)
		require.NoError(t, err)
		require.Equal(t, kept, column.Round)
	})
}

func TestDataThatWasReadAfterOneRotationIsRefusedOnceTheNextRevokesIt(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := devnettest.Create(t, 1, 1)
		n.StartNode(n.GetOptions(0))
		n.StartNode(n.GetOptions(2))
		hub, _ := n.StartNode(n.GetOptions(1))
		devnettest.WaitForAcceptance(t, n.Nodes[1], 1)
		_, publication := n.Publish(1000)
		reference, err := round.ParseReference(publication.Reference)
		require.NoError(t, err)
		devnettest.WaitForAcceptance(t, n.Nodes[1], reference.Round.Number)

		// This reader has the hub's store, and learns of the rotations without a restart.
		var file atomic.Pointer[network.File]
		file.Store(hub.GetNetwork())
		directory, err := hub.Reader.GetDirectory(t.Context())
		require.NoError(t, err)
		source := reader.Attach(reader.Host{
			Inject: hub.Inject, GetNetwork: file.Load, Codec: hub.Codec, Store: hub.Store, GetDirectory: func() *membership.Directory { return directory },
		})
		defer source.Close()
		registryKey, err := identity.ReadKeyFile(file.Load().GetSiblingPath(network.RegistryKeyFileName))
		require.NoError(t, err)
		fetchAfterRotation := func(baseRound round.Number) error {
			base, err := hub.ReadHeader(t.Context(), round.ID{Number: baseRound})
			require.NoError(t, err)
			publicKey, _, err := ed25519.GenerateKey(nil)
			require.NoError(t, err)
			rotated, err := file.Load().SignUpdate(registryKey, network.Change{PublisherKey: publicKey, HasBase: true, BaseHeader: base.Encode()})
			require.NoError(t, err)
			file.Store(rotated)
			return source.Fetch(t.Context(), reference, io.Discard)
		}
		require.NoError(t, fetchAfterRotation(reference.Round.Number))
		require.ErrorIs(t, fetchAfterRotation(1), reader.ErrUnavailable)
	})
}
