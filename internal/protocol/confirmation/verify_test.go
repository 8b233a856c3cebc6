package confirmation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// batchRecorder observes the verification of one round on a member.
type batchRecorder struct {
	largestBatchChunks               int
	custodyArrivedAt, custodyBatchAt time.Duration
}

func recordBatches(member *engine.Node) *batchRecorder {
	recorder := &batchRecorder{}
	member.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		if chunk, ok := received.Message.(*wire.Chunk); ok && member.Record.Columns.Has(int(chunk.Column)) {
			recorder.custodyArrivedAt = step.Now
		}
		for _, action := range step.Actions {
			run, _ := action.(core.RunJob)
			job, ok := run.Job.(*core.VerifyJob)
			if !ok {
				continue
			}
			recorder.largestBatchChunks = max(recorder.largestBatchChunks, len(job.Chunks))
			for _, chunk := range job.Chunks {
				if member.Record.Columns.Has(chunk.Column) {
					recorder.custodyBatchAt = step.Now
				}
			}
		}
	}
	return recorder
}

func TestShortChunksFormLargeBatchesThatDoNotDelayTheCustody(t *testing.T) {
	const batchTime = 10 * time.Millisecond // In virtual time, for a batch that is already running.
	network := newNetwork(t, core.DesignForest, 2)
	network.Run(warmUpTime)
	var recorders []*batchRecorder
	for _, member := range network.Members[:16] {
		recorders = append(recorders, recordBatches(member))
	}
	requireAccepted(t, releaseRound(t, network, rowCount), network.Members)
	for index, recorder := range recorders {
		require.Greater(t, recorder.largestBatchChunks, 16, "member %d", index)
		require.Less(t, recorder.custodyBatchAt-recorder.custodyArrivedAt, batchTime, "member %d", index)
	}
}
