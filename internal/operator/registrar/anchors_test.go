package registrar

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// scanMocks returns a scan that every mock has answered.
func scanMocks(t *testing.T, n *readertest.Network) *memberScan {
	source, err := reader.Open(reader.Options{Network: n.File, PacketConn: readertest.OpenVirtualSocket(t)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, source.Close()) })
	s := &memberScan{
		source: source, file: n.File, registry: n.Registry, directory: membership.NewDirectory(n.Records), newestHeaders: map[identity.NodeID]*round.Header{},
	}
	s.checkpoints.committeeHistories = map[identity.NodeID]round.CommitteeRanges{}
	for _, record := range n.Records {
		s.newestHeaders[record.NodeID] = &round.Header{ID: n.GetNewestRound()}
	}
	return s
}

func TestRotationAnchorsSealedSupersededHeadersThatTwoMembersStore(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 8, 8, 8)
		sealed, unsealed, forged := round.AppendID(nil, getHeader(1).ID), round.AppendID(nil, getHeader(2).ID), round.AppendID(nil, getHeader(3).ID)
		n.Mocks[0].Superseded.Store(&wire.InventoryReply{SealedSuperseded: sealed, UnsealedSuperseded: unsealed})
		n.Mocks[1].Superseded.Store(&wire.InventoryReply{UnsealedSuperseded: slices.Concat(sealed, unsealed)})
		n.Mocks[2].Superseded.Store(&wire.InventoryReply{SealedSuperseded: slices.Concat(forged, forged)})
		var u updater
		u.Registrar = &Registrar{Network: n.File}
		require.NoError(t, u.setAnchors(t.Context(), scanMocks(t, n), getHeader(5)))
		require.Equal(t, sealed, u.Change.Anchors)
	})
}
