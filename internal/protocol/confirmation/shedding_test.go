package confirmation_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

const slowBatchTime = 40 * time.Millisecond

type uploadCounts struct{ custodyCount, sampleCount int }

// countUploads runs a round, and returns the chunks that member has sent in it.
func countUploads(t *testing.T, network *protocoltest.Network, member *engine.Node) (counts uploadCounts) {
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, isChunk := action.(core.SendChunk)
			switch {
			case !isChunk:
			case network.GetNode(send.Peer).Record.Columns.Has(send.Chunk.Chunk().Column):
				counts.custodyCount++
			default:
				counts.sampleCount++
			}
		}
	}
	requireAccepted(t, releaseRound(t, network, rowCount), network.Members)
	network.Run(protocoltest.Interval - confirmationTime)
	return counts
}

// getMeanUploads is countUploads for several rounds, because the samples of one vary by a factor of two.
func getMeanUploads(t *testing.T, network *protocoltest.Network, member *engine.Node) (mean uploadCounts) {
	const roundCount = 3
	for range roundCount {
		counts := countUploads(t, network, member)
		mean.custodyCount, mean.sampleCount = mean.custodyCount+counts.custodyCount, mean.sampleCount+counts.sampleCount
	}
	return uploadCounts{mean.custodyCount / roundCount, mean.sampleCount / roundCount}
}

func TestMemberThatLacksCPUTimeGivesUpSamplesAndThenLeaves(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 1)
	network.Run(warmUpTime)
	member := network.Members[7]
	healthy := getMeanUploads(t, network, member)

	batchTime := member.Costs.VerifyBatch
	member.Costs.VerifyBatch = slowBatchTime
	first := countUploads(t, network, member)
	require.Greater(t, first.custodyCount, healthy.custodyCount/2)
	require.Less(t, countUploads(t, network, member).sampleCount, healthy.sampleCount/2)
	require.Less(t, countUploads(t, network, member).custodyCount, healthy.custodyCount/4)

	member.Costs.VerifyBatch = batchTime
	for range 7 {
		countUploads(t, network, member)
	}
	require.Greater(t, getMeanUploads(t, network, member).sampleCount, healthy.sampleCount/2)
}

func TestMembersThatAllLackCPUTimeKeepTheirWork(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 1)
	network.Run(warmUpTime)
	healthy := countUploads(t, network, network.Members[7])
	for _, member := range network.Members {
		member.Costs.VerifyBatch = slowBatchTime
	}
	for range 2 {
		countUploads(t, network, network.Members[7])
	}
	slow := countUploads(t, network, network.Members[7])
	require.Greater(t, slow.sampleCount, healthy.sampleCount/2)
	require.Greater(t, slow.custodyCount, healthy.custodyCount/2)
}

// The member accepts a reservation with a late slot before its first slow batch.
func TestMemberThatLacksCPUTimeRevokesALateReservation(t *testing.T) {
	for _, isSlow := range []bool{false, true} {
		network := newNetwork(t, core.DesignForest, 1)
		network.Run(warmUpTime)
		member := network.Members[7]
		countUploads(t, network, member)
		column := member.Record.Columns.List()[0]
		sampler := network.Members[slices.IndexFunc(network.Members, func(node *engine.Node) bool {
			return member.Machine.Peers.Get(node.ID) != nil && !node.Record.Columns.Has(column)
		})]
		if isSlow {
			member.Costs.VerifyBatch = slowBatchTime
		}
		header, err := network.Release(rowCount)
		require.NoError(t, err)
		for deadline := network.Now() + time.Second; !member.Machine.ActiveRounds[header.ID]; network.Run(time.Millisecond) {
			require.Less(t, network.Now(), deadline)
		}
		isDeclined := false
		member.Observe = func(step engine.Step) {
			for _, action := range step.Actions {
				send, _ := action.(core.Send)
				control, _ := send.Message.(*wire.ChunkControl)
				isDeclined = isDeclined || send.Peer == sampler.ID && slices.Contains(control.GetDecline(), uint32(column))
			}
		}
		member.Inject(core.MessageReceived{Peer: sampler.ID, Message: &wire.ChunkControl{
			Round: header.Number, HashPrefix: binary.LittleEndian.Uint64(header.Hash[:]), Reserve: []uint32{uint32(column)}, ReserveDelays: []uint32{3000},
		}})
		network.Run(slowBatchTime / 2)
		require.False(t, isDeclined, "the reservation is not accepted")
		network.Run(2 * time.Second)
		require.Equal(t, isSlow, isDeclined)
	}
}
