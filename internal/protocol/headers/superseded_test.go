package headers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// A minority samples rounds 2 to 5. The publisher's old disk then signs 2 and 3 again.
func TestSupersededRoundsStayReadableByHashAndAreNoEquivocation(t *testing.T) {
	network := protocoltest.NewNetwork(t, 7, 2)
	publisher := network.NewSigner(network.Publisher)
	publisher.ReleaseCertified()
	network.Run(protocoltest.Interval)
	backup, minority := publisher.Store.Clone(), network.Members[:3]
	protocoltest.SetPartition(1, append([]*engine.Node{publisher.Node}, minority...)...)
	var superseded []*round.Header
	for range 4 {
		superseded = append(superseded, publisher.Release(1))
		network.Run(protocoltest.Interval)
	}
	publisher.Host.SetPartition(0)
	publisher.Restart(backup)
	chain := []*round.Header{publisher.ReleaseCertified(), publisher.ReleaseCertified()}
	protocoltest.SetPartition(0, minority...)
	network.Run(2 * time.Minute)
	protocoltest.RestartWithDisk(minority[0], minority[0].Store)
	network.Run(protocoltest.Interval)

	for _, member := range minority {
		require.Empty(t, member.Machine.Headers.ListEquivocatedRounds())
		view := member.Machine.Serving.GetView()
		for index, header := range superseded {
			column := member.Record.Columns.List()[0]
			require.True(t, protocoltest.IsAwaitingSeal(member, header.ID))
			require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_SERVED, view.ReadColumn(member.Store, header.ID, column).Status)
			byNumber := view.ReadColumn(member.Store, round.ID{Number: header.Number}, column)
			if index < len(chain) {
				require.True(t, member.HasAccepted(chain[index].ID))
				require.Equal(t, chain[index].ID, byNumber.Round)
			} else {
				require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING, byNumber.Status)
			}
		}
	}
	next := publisher.Release(1)
	network.Run(protocoltest.Interval / 4)
	for _, member := range minority {
		require.True(t, member.HasAccepted(next.ID))
	}
}

// The member has rounds 1 to 3 of a superseded term, and rounds 4 on of the chain. No round
// has a certificate, whose holders would learn the chain's header from it.
func TestRestartResumesTheSearchBelowAHeaderWithoutAnotherVariant(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1)
	network.Run(time.Millisecond)
	member, config := network.Members[0], network.Publisher.Machine.Config
	protocoltest.KillAll(network.Nodes...)
	signBranch := func(counter uint64, length int) (branch []engine.Round) {
		fields := round.HeaderFields{
			NetworkID: config.NetworkID, ReleasedAt: engine.StartTime.Add(-time.Hour),
			Term: round.Term{Configuration: config.GetConfigurationVersion(), Counter: counter},
		}
		for range length {
			header, err := fields.Sign(config.PublisherPrivateKey)
			require.NoError(t, err)
			branch, fields.Parent = append(branch, network.GetRound(header)), header.ID
		}
		return branch
	}
	chain, peers := signBranch(2, 100), slices.Concat(network.FullNodes, network.Members[1:])
	for index, stored := range slices.Concat(signBranch(1, 3), chain[3:]) {
		network.StoreColumns(stored, round.AllColumns(), member)
		network.StoreColumns(chain[index], round.AllColumns(), peers...)
	}
	for _, node := range append(peers, member) {
		node.Start()
	}
	network.Run(2 * protocoltest.Interval)
	for _, built := range chain[:4] {
		require.Equal(t, built.Header.ID, readOwnColumn(member, round.ID{Number: built.Header.Number}).Round)
	}
}

func TestCustodiansLearnOfASupersededRoundOnceItIsSealed(t *testing.T) {
	network := protocoltest.NewNetwork(t, 7, 2)
	publisher := network.NewSigner(network.Publisher)
	publisher.ReleaseCertified()
	network.Run(protocoltest.Interval)
	backup, minority, others := publisher.Store.Clone(), network.Members[:3], network.Members[3:]
	protocoltest.SetPartition(1, append([]*engine.Node{publisher.Node}, minority...)...)
	superseded := publisher.Release(1)
	network.Run(4 * protocoltest.Interval)
	publisher.Host.SetPartition(0)
	publisher.Restart(backup)
	publisher.ReleaseCertified()
	publisher.ReleaseCertified()
	protocoltest.SetPartition(0, minority...)
	network.Run(2 * time.Minute)
	countHolders := func() (count int) {
		for _, member := range others {
			count += min(1, protocoltest.ListStoredColumns(member, superseded.ID).Len())
		}
		return count
	}
	require.Zero(t, countHolders())

	network.StoreColumns(network.GetRound(superseded), round.AllColumns(), network.FullNodes...)
	signed := seal.Sign(network.GetParameters(), publisher.Machine.Config.PublisherPrivateKey, superseded.ID, false)
	for _, node := range slices.Concat(minority, network.FullNodes) {
		node.Inject(fetch.Call{Function: func(*fetch.Engine) { node.Machine.Rounds.AddSeals([]seal.Seal{signed}) }})
	}
	network.Run(protocoltest.Interval)
	require.Equal(t, len(others), countHolders())
}
