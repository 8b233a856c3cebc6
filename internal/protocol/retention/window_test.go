package retention_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	networkfile "github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

func TestFastClockAndAHighNumberPruneNothing(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		network := newNetwork(t)
		network.Run(5 * time.Second)
		network.RunRounds(3, 1)
		member := network.Members[0]
		pushHeader(network, signEmptyRound(t, network, 300, engine.StartTime.Add(network.Now())))
		member.ClockOffset = 1000 * time.Hour
		if isRestarted {
			protocoltest.RestartWithDisk(member, member.Store)
		}
		network.Run(4 * protocoltest.Interval)
		require.EqualValues(t, 1, getOldestRound(member))
		network.Run(windowRounds * protocoltest.Interval)
		require.EqualValues(t, 4, getOldestRound(member))
	}
}

func TestBackfillEndsAtPrunedRoundsAfterAShorterInterval(t *testing.T) {
	network := newNetwork(t)
	network.Run(5 * time.Second)
	network.RunRounds(3*windowRounds, 1)
	member, oldest := network.Members[0], getOldestRound(network.Members[1])
	file := *network.GetNetworkFile()
	file.Scheme = "kzg"
	updated, err := file.SignUpdate(network.GetRegistryKey(), networkfile.Change{NewestRound: 1, Interval: protocoltest.Interval / 2})
	require.NoError(t, err)
	protocoltest.RestartWithDisk(member, storetest.NewMemory())
	network.Run(time.Millisecond)
	for _, node := range network.Nodes {
		node.Machine.SetNetwork(updated)
	}
	network.Run(4 * protocoltest.Interval)
	require.Zero(t, member.Machine.Backfill.GetStatus().MissingColumnCount)
	require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_EXPIRED, member.Machine.Serving.GetView().ClassifyMissingHeader(oldest-2))
	for _, header := range network.Headers[oldest:] {
		require.True(t, protocoltest.ListStoredColumns(member, header.ID).Contains(member.Record.Columns))
	}
}

// Pruning stops after the last expired header, so its bound can be a round that nobody stored.
func TestBackfillEndsAtAPrunedBoundWithoutAHeader(t *testing.T) {
	checkBoundWithoutHeaders(t, windowRounds, 3)
}

func TestBackfillEndsBelowALongRangeWithoutHeaders(t *testing.T) {
	checkBoundWithoutHeaders(t, 150, 200)
}

func checkBoundWithoutHeaders(t *testing.T, retentionRounds, missingHeaderCount uint64) {
	const bound = windowRounds
	network := protocoltest.NewNetwork(t, 4, 1, func(o *engine.Options) { o.Parameters.RetentionRounds = retentionRounds })
	network.Run(time.Millisecond)
	protocoltest.KillAll(network.Nodes...)
	member, others := network.Members[0], network.Members[1:]
	for number := uint64(1); number <= bound+missingHeaderCount+retentionRounds+7; number++ {
		if built := network.AppendRound(1); number < bound || number >= bound+missingHeaderCount {
			network.StoreColumns(built, round.AllColumns(), others...)
		}
		network.Run(protocoltest.Interval)
	}
	for _, node := range others {
		require.NoError(t, node.Store.PruneBefore(bound))
	}
	file := *network.GetNetworkFile()
	file.Scheme = "kzg"
	updated, err := file.SignUpdate(network.GetRegistryKey(), networkfile.Change{NewestRound: 1, Interval: protocoltest.Interval / 4})
	require.NoError(t, err)
	for _, node := range network.Members {
		node.Start()
	}
	network.Run(time.Millisecond)
	for _, node := range network.Members {
		node.Machine.SetNetwork(updated)
	}
	network.Run(4 * protocoltest.Interval)
	view := member.Machine.Serving.GetView()
	require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_EXPIRED, view.ClassifyMissingHeader(bound-1))
	require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING, view.ClassifyMissingHeader(bound))
}

func TestChainThatRewindsBelowThePrunedRoundsIsStored(t *testing.T) {
	// The member learns of the new chain while that is below its bound, or after it has passed the bound.
	for _, chainLength := range []int{6, 2*windowRounds + 4} {
		network := newNetwork(t)
		network.Run(time.Millisecond)
		member, config := network.Members[0], network.Publisher.Machine.Config
		protocoltest.KillAll(network.Nodes...)
		storeBranch := func(counter uint64, length int, nodes ...*engine.Node) (headers []*round.Header) {
			fields := round.HeaderFields{NetworkID: config.NetworkID, ReleasedAt: engine.StartTime, Term: round.Term{Counter: counter}}
			for range length {
				header, err := fields.Sign(config.PublisherPrivateKey)
				require.NoError(t, err)
				network.StoreColumns(network.GetRound(header), round.AllColumns(), nodes...)
				headers, fields.Parent = append(headers, header), header.ID
			}
			return headers
		}
		storeBranch(1, 3*windowRounds, member)
		require.NoError(t, member.Store.PruneBefore(2*windowRounds+1))
		chain := storeBranch(2, chainLength, network.Members[1:]...)
		for _, node := range network.Members {
			node.Start()
		}
		network.Run(3 * protocoltest.Interval)
		for _, header := range chain[max(0, chainLength-windowRounds):] {
			result := member.Machine.Serving.GetView().ReadColumn(member.Store, round.ID{Number: header.Number}, 0)
			require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_SERVED, result.Status, "round %d of %d", header.Number, chainLength)
			require.Equal(t, header.ID, result.Round)
		}
	}
}

// restartWithFastClocks returns a member that has a far higher header. Its clock and those of
// fastCount other members are far ahead, and after its restart it reaches only those for 3 intervals.
func restartWithFastClocks(t *testing.T, fastCount int) *engine.Node {
	network := newNetwork(t)
	network.Run(5 * time.Second)
	network.RunRounds(3, 1)
	pushHeader(network, signEmptyRound(t, network, 300, engine.StartTime.Add(network.Now())))
	member, fast := network.Members[0], network.Members[:1+fastCount]
	for _, node := range fast {
		node.ClockOffset = 1000 * time.Hour
	}
	protocoltest.SetPartition(1, fast...)
	protocoltest.RestartWithDisk(member, member.Store)
	network.Run(3 * protocoltest.Interval)
	protocoltest.SetPartition(0, fast...)
	network.Run(3 * protocoltest.Interval)
	return member
}

func TestOneOtherFastClockPrunesNothing(t *testing.T) {
	require.EqualValues(t, 1, getOldestRound(restartWithFastClocks(t, 1)))
}

func TestMostlyFastClocksPruneNothing(t *testing.T) {
	member := restartWithFastClocks(t, 3)
	knownbug.ExpectFailure(t, "L18", func(t testing.TB) { require.EqualValues(t, 1, getOldestRound(member)) })
}

// After a real outage the member has the same disk, clock and replies as with fast clocks, and must prune to store new rounds.
func TestRealOutageLooksLikeMostlyFastClocks(t *testing.T) {
	const offset = 1000 * time.Hour
	var oldestRounds []round.Number
	for _, downtime := range []time.Duration{offset, 0} {
		network := newNetwork(t)
		network.Run(5 * time.Second)
		network.RunRounds(3, 1)
		pushHeader(network, signEmptyRound(t, network, 300, engine.StartTime.Add(network.Now())))
		protocoltest.KillAll(network.Nodes...)
		network.Run(downtime)
		for _, node := range network.Members {
			node.ClockOffset = offset - downtime
			node.Start()
		}
		network.Run(3 * protocoltest.Interval)
		oldestRounds = append(oldestRounds, getOldestRound(network.Members[0]))
	}
	require.Greater(t, oldestRounds[0], round.Number(3))
	require.Equal(t, oldestRounds[0], oldestRounds[1])
}
