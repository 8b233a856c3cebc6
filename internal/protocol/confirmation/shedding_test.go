package confirmation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
