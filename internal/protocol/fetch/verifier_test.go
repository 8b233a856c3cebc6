package fetch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestDueChunksAreHeldInProportionToTheLastBatch(t *testing.T) {
	const fullBatchChunks = 4
	for name, test := range map[string]struct {
		queue                  core.Queue
		groupCount, chunkCount int
		isFlushed              bool
		duration, expectedHold time.Duration
	}{
		"fast CPU":   {core.QueueVerify, 8, 2, false, time.Millisecond, 4 * time.Millisecond},
		"shared CPU": {core.QueueVerify, 8, 2, false, 10 * time.Millisecond, 40 * time.Millisecond},
		"pause":      {core.QueueVerify, 8, 2, false, time.Minute, maxHoldTime},
		"flush":      {core.QueueVerify, 8, 2, true, time.Minute, 0},
		"full batch": {core.QueueVerify, 8, fullBatchChunks, false, time.Minute, 0},
		"hub":        {core.QueueVerify, round.ColumnCount, 2, false, time.Minute, 0},
		"backfill":   {core.QueueRebuild, 8, 2, false, time.Minute, 0},
	} {
		t.Run(name, func(t *testing.T) {
			context := core.NewContext(&core.Config{}, core.InitialState{Directory: membership.NewDirectory(nil), Custody: custody.NewHistory(test.groupCount)})
			verifier, header := NewVerifier(context, test.queue, fullBatchChunks, fullBatchChunks), &round.Header{}
			addChunk := func() {
				chunks := []round.Chunk{{Rows: round.RowRange{Count: FixedCostCells}}}
				verifier.Add(&Arrival{Header: header, Chunks: chunks, OnFinished: func([]commitment.VerifiedChunk) {}})
			}
			findJob := func(now time.Duration, event core.Event) (core.RunJob, bool) {
				for _, action := range context.Step(core.Clock{Now: now}, event) {
					if job, isJob := action.(core.RunJob); isJob {
						return job, true
					}
				}
				return core.RunJob{}, false
			}
			context.After(0, addChunk)
			first, _ := findJob(0, core.TimerExpired{})
			first.Job.(*core.VerifyJob).Verified = make([]commitment.VerifiedChunk, 1)
			for range test.chunkCount {
				addChunk()
			}
			if test.isFlushed {
				verifier.Flush(header.ID)
			}
			now := test.duration
			second, isStarted := findJob(now, core.JobFinished{ID: first.ID})
			if !isStarted {
				now, _ = context.GetDeadline()
				second, isStarted = findJob(now, core.TimerExpired{})
			}
			require.True(t, isStarted)
			require.Equal(t, test.expectedHold, now-test.duration)
			require.Len(t, second.Job.(*core.VerifyJob).Chunks, test.chunkCount)
		})
	}
}
