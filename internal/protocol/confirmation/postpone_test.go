package confirmation_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Each move searches the queue of all deliveries, so repeated ones would occupy a hub's event loop.
func TestDeliveryIsPostponedOnlyOnce(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 2)
	network.Run(warmUpTime)
	header, hub := releaseRound(t, network, rowCount), network.FullNodes[0]
	member := network.Members[slices.IndexFunc(network.Members, func(node *engine.Node) bool { return hub.Machine.Peers.Get(node.ID) != nil })]
	verdict, err := member.Store.ReadVerdict(header.ID)
	require.NoError(t, err)
	column := round.AllColumns().Subtract(verdict.CustodyColumns).Subtract(verdict.SampledColumns).List()[0]
	counts := countReceivedChunks(member)
	hub.Inject(core.MessageReceived{Peer: member.ID, Message: &wire.ChunkControl{
		Round: header.Number, HashPrefix: binary.LittleEndian.Uint64(header.Hash[:]), IsLastAttempt: true,
		Reserve: slices.Repeat([]uint32{uint32(column)}, 3), ReserveDelays: []uint32{1000, 2000, 3000},
	}})
	network.Run(1500 * time.Millisecond)
	require.Zero(t, counts[column])
	network.Run(time.Second)
	require.Equal(t, 1, counts[column])
}
