package sealing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// A publisher of 81e0f60 seals without a quorum, so a failover can supersede an accepted round.
func TestSupersededRoundIsMissingIfAnyPeerHasItsSeal(t *testing.T) {
	for isSealed, expectedCount := range map[bool]int{true: round.ColumnCount, false: 0} {
		network := protocoltest.NewNetwork(t, 3, 1)
		publisher, hub := network.NewSigner(network.Publisher), network.FullNodes[0]
		parent, superseded := publisher.ReleaseCertified(), publisher.SignRound(1).Header
		config, term := publisher.Machine.Config, parent.Term
		term.Counter++
		successor, err := round.HeaderFields{NetworkID: parent.NetworkID, Parent: parent.ID, Term: term, ReleasedAt: superseded.ReleasedAt}.
			Sign(config.PublisherPrivateKey)
		require.NoError(t, err)
		protocoltest.KillAll(network.Nodes...)
		for _, node := range network.Nodes[1:] {
			disk, batch := storetest.NewMemory(), store.Batch{Header: superseded}
			if isSealed && node == network.Members[0] {
				signed := seal.Sign(config.Parameters, config.PublisherPrivateKey, superseded.ID, false)
				batch.Seal = signed[:]
			}
			require.NoError(t, disk.Commit(network.GetRound(parent).GetBatch(round.AllColumns()), batch, store.Batch{Header: successor}))
			protocoltest.RestartWithDisk(node, disk)
		}
		network.Run(2 * time.Minute)
		require.Equal(t, expectedCount, hub.Machine.Backfill.GetStatus().MissingColumnCount)

		requests := protocoltest.CollectSent[*wire.SealRequest](hub)
		network.Run(time.Minute)
		for _, request := range *requests {
			require.NotContains(t, request.ListRounds(), superseded.ID)
		}
	}
}

func TestSealOfAnOldSupersededRoundIsSoughtWhenItsHeaderArrives(t *testing.T) {
	network := protocoltest.NewNetwork(t, 3, 1)
	publisher, hub := network.NewSigner(network.Publisher), network.FullNodes[0]
	parent, superseded := publisher.ReleaseCertified(), publisher.SignRound(1).Header
	config, term := publisher.Machine.Config, parent.Term
	term.Counter++
	chain := []store.Batch{network.GetRound(parent).GetBatch(round.AllColumns())}
	for range 16 {
		successor, err := round.HeaderFields{NetworkID: parent.NetworkID, Parent: chain[len(chain)-1].Header.ID, Term: term, ReleasedAt: superseded.ReleasedAt}.
			Sign(config.PublisherPrivateKey)
		require.NoError(t, err)
		chain = append(chain, store.Batch{Header: successor})
	}
	protocoltest.KillAll(network.Nodes...)
	for _, node := range network.Nodes[1:] {
		disk := storetest.NewMemory()
		require.NoError(t, disk.Commit(chain...))
		protocoltest.RestartWithDisk(node, disk)
	}
	network.Run(30 * time.Second)
	signed := seal.Sign(config.Parameters, config.PublisherPrivateKey, superseded.ID, false)
	require.NoError(t, network.Members[0].Store.Commit(store.Batch{Header: superseded, Seal: signed[:]}))
	hub.Inject(serving.RepairNeeded{Number: superseded.Number, UnseenHash: superseded.Hash})
	require.True(t, network.RunUntil(2*time.Minute, func() bool {
		_, variant, _ := store.FindVariant(hub.Store, superseded.ID)
		return variant.IsSealed
	}))
	network.Run(30 * time.Second)
	require.GreaterOrEqual(t, hub.Machine.Backfill.GetStatus().MissingColumnCount, round.ColumnCount)
}
