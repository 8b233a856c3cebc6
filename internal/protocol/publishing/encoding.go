package publishing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// maxBatchRows is the number of rows from which a larger batch is no cheaper per row.
	maxBatchRows = 8
	// estimateSampleCount is the smallest number whose median ignores one stall.
	estimateSampleCount = 3
)

// durationEstimate is the median of the newest samples.
type durationEstimate struct {
	samples []time.Duration
	median  time.Duration
}

func (e *durationEstimate) addSample(sample time.Duration) {
	e.samples = core.AppendBounded(e.samples, estimateSampleCount, sample)
	e.median = slices.Sorted(slices.Values(e.samples))[(len(e.samples)-1)/2]
}

// encoderPool starts encoding jobs and predicts how long they take.
type encoderPool struct {
	context      *core.Context
	encoder      Encoder
	spool        Spool
	isLoaded     bool
	runningCount int
	// singleRow is the duration of a job of one row, and batchedRow that of one
	// row in a larger job.
	singleRow, batchedRow durationEstimate
}

func newEncoderPool(context *core.Context, opened QueueOpened) *encoderPool {
	pool := &encoderPool{context: context, encoder: opened.Encoder, spool: opened.Spool}
	if pool.encoder == nil {
		pool.encoder = CodecEncoder{}
	}
	return pool
}

// loadEncoder encodes one row to load the scheme's tables, which takes seconds,
// and another for the first estimate. An error recurs in the first real job.
func (p *encoderPool) loadEncoder(onLoaded func()) {
	encodeRow := func(resources core.Resources) error {
		payload := make([]byte, round.RowPayloadBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(payload) // ChaCha8.Read never fails.
		_, err := p.encoder.EncodeRows(resources, payload)
		return err
	}
	p.context.StartTask(core.QueueEncode, encodeRow, func(error) {
		p.startTask(encodeRow, 1, func(error) {
			p.isLoaded = true
			onLoaded()
		})
	})
}

func (p *encoderPool) startTask(encode func(core.Resources) error, rowCount int, onFinished func(error)) {
	startedAt := p.context.Now
	p.runningCount++
	p.context.StartTask(core.QueueEncode, encode, func(err error) {
		p.runningCount--
		estimate := &p.batchedRow
		if rowCount == 1 {
			estimate = &p.singleRow
		}
		if err == nil {
			estimate.addSample((p.context.Now - startedAt) / time.Duration(rowCount))
		}
		onFinished(err)
	})
}

// countWorkers leaves out one worker, so that the last row of a round never waits.
func (p *encoderPool) countWorkers() int {
	return core.QueueEncode.CountWorkers(p.context.Config.CoreCount) - 1
}

func (p *encoderPool) countIdleWorkers() int { return p.countWorkers() - p.runningCount }

func (p *encoderPool) getBatchedRowTime() time.Duration {
	if len(p.batchedRow.samples) == 0 {
		return p.singleRow.median
	}
	return min(p.batchedRow.median, p.singleRow.median)
}

// countBatchRows returns the size of the largest batch that takes at most duration, or 1.
func (p *encoderPool) countBatchRows(duration time.Duration) int {
	return int(min(max(1, duration/max(1, p.getBatchedRowTime())), maxBatchRows))
}

// getRoundTime returns how long all workers take for rowCount rows in full batches.
func (p *encoderPool) getRoundTime(rowCount int) time.Duration {
	rowsAtOnce := p.countWorkers() * maxBatchRows
	return time.Duration((rowCount+rowsAtOnce-1)/rowsAtOnce*maxBatchRows) * p.getBatchedRowTime()
}

// encodeJob reads and encodes consecutive rows of a draft.
type encodeJob struct {
	encoder Encoder
	spool   Spool
	// extent is the rows' part of the payload. summary, pieces and trailer may exceed it.
	extent        round.Extent
	summary       []byte
	pieces        []piece
	trailer       []byte
	trailerOffset int

	rows []commitment.EncodedRow
	// unreadable is the submission that caused the error, if one did.
	unreadable *submission
}

func (p *encoderPool) newJob(source *draft, rows round.RowRange) *encodeJob {
	return &encodeJob{
		encoder: p.encoder, spool: p.spool,
		extent:  round.Extent{Offset: rows.First * round.RowPayloadBytes, Length: rows.Count * round.RowPayloadBytes},
		summary: source.summary, pieces: slices.Clone(source.pieces), trailer: source.trailer, trailerOffset: source.dataBytes,
	}
}

func (j *encodeJob) encodeRows(resources core.Resources) (err error) {
	payload := make([]byte, j.extent.Length)
	copy(payload, j.summary[min(len(j.summary), j.extent.Offset):])
	for _, packed := range j.pieces {
		target, skippedBytes := j.getOverlap(payload, packed.Extent)
		if len(target) == 0 {
			continue
		}
		if err := j.spool.Read(packed.source.Sequence, packed.position+int64(skippedBytes), target); err != nil {
			j.unreadable = packed.source
			return err
		}
	}
	target, skippedBytes := j.getOverlap(payload, round.Extent{Offset: j.trailerOffset, Length: len(j.trailer)})
	copy(target, j.trailer[skippedBytes:])
	j.rows, err = j.encoder.EncodeRows(resources, payload)
	return err
}

// getOverlap returns the part of payload that lies in other, and its offset in other.
func (j *encodeJob) getOverlap(payload []byte, other round.Extent) (overlap []byte, offset int) {
	start, end := max(j.extent.Offset, other.Offset), min(j.extent.End(), other.End())
	if start >= end {
		return nil, 0
	}
	return payload[start-j.extent.Offset : end-j.extent.Offset], start - other.Offset
}
