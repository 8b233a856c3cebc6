package headers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// pushFork gives every node length empty headers after parent, in a term above that of newest that nobody has granted.
func pushFork(t *testing.T, network *protocoltest.Network, newest *round.Header, parent round.ID, length int) {
	config, fields := network.Publisher.Machine.Config, round.HeaderFields{NetworkID: newest.NetworkID, ReleasedAt: newest.ReleasedAt, Term: newest.Term}
	fields.Term.Counter++
	fields.Parent = parent
	var fork []*round.Header
	for range length {
		header, err := fields.Sign(config.PublisherPrivateKey)
		require.NoError(t, err)
		fork, fields.Parent = append(fork, header), header.ID
	}
	for _, header := range slices.Backward(fork) {
		for _, node := range network.Nodes {
			node.Inject(core.MessageReceived{Peer: node.Machine.Peers.List()[0].ID, Message: &wire.HeaderPush{Header: header.Encode()}})
		}
		network.Run(protocoltest.Interval / 16)
	}
}

func requireServedByNumber(t *testing.T, expected []*round.Header, members ...*engine.Node) {
	t.Helper()
	for _, member := range members {
		for _, header := range expected {
			result := member.Machine.Serving.GetView().ReadColumn(member.Store, round.ID{Number: header.Number}, member.Record.Columns.List()[0])
			require.Equal(t, header.ID, result.Round, "node %d", member.Index)
			require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_SERVED, result.Status)
		}
	}
}

// Most members hold no proof of the last round when the fork arrives. A short fork ends below that round, and an orphan follows it.
func TestUnelectedHeadersReplaceNoCountedRound(t *testing.T) {
	for _, fork := range []struct {
		parent round.ID
		length int
	}{{length: 6}, {length: 2}, {parent: round.ID{Number: 3, Hash: round.Hash{1}}, length: 1}} {
		network := protocoltest.NewNetwork(t, 20, 1)
		publisher := network.NewSigner(network.Publisher)
		counted := []*round.Header{publisher.ReleaseCommitted(), publisher.ReleaseCommitted(), publisher.ReleaseCommitted()}
		network.Run(time.Second)
		pushFork(t, network, counted[2], fork.parent, fork.length)
		network.Run(protocoltest.Interval / 2)
		requireServedByNumber(t, counted, network.Members...)

		counted = append(counted, publisher.ReleaseCommitted())
		restarted, wiped := network.Members[0], network.Members[1]
		protocoltest.RestartWithDisk(restarted, restarted.Store.Clone())
		protocoltest.RestartWithDisk(wiped, storetest.NewMemory())
		network.Run(time.Minute)
		requireServedByNumber(t, counted, network.Members...)
	}
}

func TestRoundsContinueAfterTheSkipThatAKeyHolderCommitted(t *testing.T) {
	network := protocoltest.NewNetwork(t, 0, 4)
	publisher := network.NewSigner(network.Publisher)
	present := publisher.ReleaseCommitted()
	publisher.SetTip(round.ID{Number: 20_000})
	future := publisher.ReleaseCommitted()
	network.Run(time.Second)
	pushFork(t, network, present, round.ID{}, 2)
	require.Greater(t, publisher.ReleaseCommitted().Number, future.Number)
	require.True(t, publisher.IsCounted(present) && publisher.IsCounted(future))
}
