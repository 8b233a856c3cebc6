package headers_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func signBranch(t *testing.T, config *core.Config, counter uint64, parent round.ID, length int) (branch []store.Batch) {
	fields := round.HeaderFields{NetworkID: config.NetworkID, Parent: parent, ReleasedAt: engine.StartTime, Term: round.Term{Counter: counter}}
	for range length {
		header, err := fields.Sign(config.PublisherPrivateKey)
		require.NoError(t, err)
		branch, fields.Parent = append(branch, store.Batch{Header: header}), header.ID
	}
	return branch
}

// The member restarts with an accepted round 1, rounds 2 to 400 of a superseded term, and the chain from round 401 on.
func TestRoundsBelowAMissingParentAreMissingUntilTheChainReplacesThem(t *testing.T) {
	const supersededCount = 399
	network := protocoltest.NewNetwork(t, 4, 0)
	network.Run(time.Millisecond)
	member, peers, config := network.Members[0], network.Members[1:], network.Publisher.Machine.Config
	protocoltest.KillAll(network.Nodes...)
	shared := signBranch(t, config, 1, round.ID{}, 1)[0]
	shared.Verdict = &store.Verdict{AcceptedAt: engine.StartTime}
	chain := signBranch(t, config, 2, shared.Header.ID, 1000)
	require.NoError(t, member.Store.Commit(append(signBranch(t, config, 1, shared.Header.ID, supersededCount), chain[supersededCount:]...)...))
	for _, peer := range peers {
		require.NoError(t, peer.Store.Commit(chain...))
	}
	for _, node := range network.Members {
		require.NoError(t, node.Store.Commit(shared))
		node.Start()
	}
	missingCount := supersededCount
	for missingCount > 0 && network.Now() < 2*protocoltest.Interval {
		network.Run(100 * time.Millisecond)
		require.Equal(t, shared.Header.ID, readOwnColumn(member, round.ID{Number: 1}).Round)
		missingCount = 0
		for index := 0; index < supersededCount; index += 7 {
			id := chain[index].Header.ID
			if result := readOwnColumn(member, round.ID{Number: id.Number}); result.Round != id {
				require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING, result.Status, "round %d at %v", id.Number, network.Now())
				missingCount++
			}
		}
		require.GreaterOrEqual(t, member.Machine.Backfill.GetStatus().MissingColumnCount, missingCount)
	}
	require.Zero(t, missingCount)
}

// The member's only header of round 2 is a deposed publisher's, and names a missing parent.
func TestAcceptedRoundBelowADeposedPublishersHeaderIsServedByNumber(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	network.Run(time.Millisecond)
	member, config := network.Members[0], network.Publisher.Machine.Config
	protocoltest.KillAll(network.Nodes...)
	deposed, second := signBranch(t, config, 1, round.ID{}, 2), signBranch(t, config, 2, round.ID{}, 2)
	second[0].Verdict = &store.Verdict{AcceptedAt: engine.StartTime}
	require.NoError(t, member.Store.Commit(second[0], deposed[1], signBranch(t, config, 3, second[1].Header.ID, 1)[0]))
	member.Start()
	network.Run(protocoltest.Interval)
	require.Equal(t, second[0].Header.ID, readOwnColumn(member, round.ID{Number: 1}).Round)
	require.Equal(t, []store.Range{{First: 2, Last: 2}}, member.Machine.Headers.ListUnprovenRounds())
}

// startBelowMissingParent starts a member with round 1, which both branches share, and the superseded round 2.
// It lacks the chain's round 2, which would show that. The returned peer has it, and is down.
func startBelowMissingParent(t *testing.T) (network *protocoltest.Network, client *protocoltest.Client, peer *engine.Node, shared round.ID) {
	network = protocoltest.NewNetwork(t, 2, 0)
	network.Run(time.Millisecond)
	member, peer, config := network.Members[0], network.Members[1], network.Publisher.Machine.Config
	protocoltest.KillAll(network.Nodes...)
	superseded := signBranch(t, config, 1, round.ID{}, 2)
	shared = superseded[0].Header.ID
	chain := signBranch(t, config, 2, shared, 2)
	require.NoError(t, member.Store.Commit(superseded[0], superseded[1], chain[1]))
	require.NoError(t, peer.Store.Commit(superseded[0], chain[0], chain[1]))
	member.Start()
	return network, network.ConnectClients(member, 1)[0], peer, shared
}

func TestSharedRoundBelowAMissingParentIsServedByNumber(t *testing.T) {
	network, client, peer, shared := startBelowMissingParent(t)
	byNumber := client.RequestColumns(1, 1, round.NewColumnSet(0))
	client.Send(&wire.ColumnsRequest{RequestId: byNumber + 1, FirstRound: 1, RoundCount: 1, HeaderHash: shared.Hash[:], Columns: round.NewColumnSet(0).Encode()})
	network.Run(500 * time.Millisecond)
	require.Len(t, client.Results, 1, "only the read by hash is answered at once")
	require.Equal(t, byNumber+1, client.Results[0].RequestId)

	peer.Start()
	client.WaitForResults(2, headers.ProofTimeout)
	for _, result := range client.Results {
		require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_SERVED, result.Status)
	}
}

func TestSharedRoundIsServedByNumberWhileAFullDiskRefusesTheParent(t *testing.T) {
	network, client, peer, _ := startBelowMissingParent(t)
	member := network.Members[0]
	member.Store.SetWriteError(syscall.ENOSPC)
	peer.Start()
	network.Run(protocoltest.Interval)
	for index, expected := range []wire.ColumnStatus{wire.ColumnStatus_COLUMN_STATUS_SERVED, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING} {
		number := round.Number(index + 1)
		client.RequestColumns(number, 1, round.NewColumnSet(member.Machine.GetCustodyColumns(number).List()[0]))
		client.WaitForResults(index+1, time.Second)
		require.Equal(t, expected, client.Results[index].Status, "round %d", number)
	}
}

func TestReadByNumberIsRefusedIfTheParentDoesNotArrive(t *testing.T) {
	network, client, _, _ := startBelowMissingParent(t)
	columns := round.NewColumnSet(network.Members[0].Machine.GetCustodyColumns(2).List()[0])
	for index, timeout := range []time.Duration{headers.ProofTimeout + time.Second, time.Second} {
		client.RequestColumns(2, 1, columns)
		client.WaitForResults(index+1, timeout)
		require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING, client.Results[index].Status)
	}
}

func TestSharedRoundIsServedByNumberIfTheParentArrivesLate(t *testing.T) {
	network, client, peer, _ := startBelowMissingParent(t)
	columns := round.NewColumnSet(network.Members[0].Machine.GetCustodyColumns(1).List()[0])
	client.RequestColumns(1, 1, columns)
	network.Run(protocoltest.Interval)
	peer.Start()
	network.Run(protocoltest.Interval)
	client.RequestColumns(1, 1, columns)
	client.WaitForResults(2, time.Second)
	require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_SERVED, client.Results[1].Status)
	knownbug.ExpectFailure(t, "P32", func(t testing.TB) {
		require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_SERVED, client.Results[0].Status)
	})
}
