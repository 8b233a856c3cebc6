package retention_test

import (
	"math"
	"sync/atomic"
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

// signEmptyRound returns a header that only the holder of the publisher key could send.
func signEmptyRound(t *testing.T, network *protocoltest.Network, number round.Number, releasedAt time.Time) *round.Header {
	t.Helper()
	built, err := network.BuildRound(round.ID{Number: number - 1}, 0, releasedAt)
	require.NoError(t, err)
	return built.Header
}

func pushHeader(network *protocoltest.Network, header *round.Header) {
	network.ConnectClients(network.Members[0], 1)[0].Send(&wire.EquivocationEvidence{FirstHeader: header.Encode(), SecondHeader: header.Encode()})
	network.Run(time.Second)
}

func TestForgedRoundNumberDoesNotStopTheRepairOfOlderRounds(t *testing.T) {
	for _, forgedNumber := range []round.Number{200_000, 1 << 50, math.MaxInt64, math.MaxUint64} {
		network := protocoltest.NewNetwork(t, 2, 1)
		network.PreloadAll(70, 1)
		network.Run(5 * time.Second)
		pushHeader(network, signEmptyRound(t, network, forgedNumber, engine.StartTime.Add(network.Now())))
		damaged, id := network.Members[0], network.Headers[4].ID
		column := damaged.Machine.GetCustodyColumns(id.Number).List()[0]
		damaged.Store.DamageColumn(id, column)
		require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING, network.ConnectClients(damaged, 1)[0].ReadColumn(id.Number, column))
		protocoltest.RestartWithDisk(network.Members[1], storetest.NewMemory())
		network.WaitForCustody(protocoltest.Interval, network.Members...)
	}
}

func TestLongDowntimePrunesEverythingOldAndBackfillsOnlyTheWindow(t *testing.T) {
	s := newScenario(t)
	s.runRounds(3)
	member := s.Members[0]
	member.Kill()
	last := s.runRounds(3 * windowRounds)
	joiner := s.StartMember(8)
	member.Start()
	s.runRounds(3)
	s.requirePruned(maxDelay, s.Nodes...)
	for _, node := range []*engine.Node{member, joiner} {
		require.Zero(t, node.Machine.Backfill.GetStatus().MissingColumnCount)
		require.Equal(t, node.Machine.GetCustodyColumns(last.Number), protocoltest.ListStoredColumns(node, last.ID))
		require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_EXPIRED, node.Machine.Serving.GetView().ClassifyMissingHeader(windowRounds))
	}
}

func TestBackfillEndsOnceALongRangeWithoutHeadersHasExpired(t *testing.T) {
	s := newScenario(t)
	s.runRounds(2)
	s.skipNumbers(200)
	s.signer.WaitForCheckpoint(s.runRounds(1))
	s.runRounds(graceRounds + windowRounds + 4)
	joiner := s.StartMember(8)
	s.runRounds(3)
	s.requirePruned(maxDelay, s.Nodes...)
	s.WaitForCustody(interval, joiner, s.Members[0])
}

func TestClaimsAndHeadersCannotRaiseTheFloor(t *testing.T) {
	network := newNetwork(t)
	var claimCount atomic.Int64
	filterMessages(network.Members[0], func(received core.MessageReceived) wire.Message {
		switch message := received.Message.(type) {
		case *wire.HeadersReply:
			claimCount.Add(1)
			return &wire.HeadersReply{RequestId: message.RequestId, Headers: message.Headers, NewestRound: message.NewestRound, OldestRound: 900}
		case *wire.ChainHead:
			return &wire.ChainHead{Term: message.Term, Round: message.Round, Floor: 900}
		default:
			return message
		}
	})
	s := startScenario(t, network)
	s.runRounds(3)
	pushHeader(network, signEmptyRound(t, network, 300, engine.StartTime.Add(-year)))
	pushHeader(network, signEmptyRound(t, network, 1<<50, engine.StartTime))
	s.run(window / 2)
	require.Greater(t, claimCount.Load(), int64(3))
	require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING, s.Members[0].Machine.Serving.GetView().ClassifyMissingHeader(4))
}
