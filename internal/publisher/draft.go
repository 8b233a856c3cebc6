package publisher

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// draft is a round that is being packed and encoded.
type draft struct {
	*Publisher
	// start and end delimit the part of the queue that is packed.
	start, end cursor
	// limit is the sequence number at which packing stops.
	limit uint64
	// references holds, by sequence number, the submissions that end in this
	// round. Round is zero for those that also start in it.
	references map[uint64]round.Reference
	// payload is the content of the row after the last one in rows.
	payload []byte
	// rows has its full capacity from the start, because encoders write into it.
	rows []commitment.EncodedRow

	encoderSlots chan struct{}
	encoders     sync.WaitGroup
	// resultMutex guards encodeErr and rowTime until finishEncoding returns.
	resultMutex sync.Mutex
	encodeErr   error
	// rowTime is the longest time that one row took to encode.
	rowTime time.Duration
}

func (p *Publisher) newDraft(start cursor) *draft {
	return &draft{
		Publisher:  p,
		start:      start,
		end:        start,
		references: map[uint64]round.Reference{},
		limit:      math.MaxUint64,
		payload:    make([]byte, 0, round.RowPayloadBytes),
		rows:       make([]commitment.EncodedRow, 0, p.options.Parameters.MaxRows),
		// One core stays free for the node's network and event loop.
		encoderSlots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1)),
	}
}

func (d *draft) isFull() bool { return len(d.rows) == cap(d.rows) }

// packRow packs the queue into the current row. If that fills the row, it starts
// to encode it and returns true. So a submission is only ever cut at the end of
// a row, as round.Reference requires.
func (d *draft) packRow() bool {
	for len(d.payload) < round.RowPayloadBytes {
		next := d.queue.findSubmission(func(queued *submission) bool { return queued.sequence >= d.end.Sequence })
		if next == nil || next.sequence >= d.limit {
			return false
		}
		d.packSubmission(next)
	}
	d.startEncoding()
	return true
}

func (d *draft) packSubmission(next *submission) {
	if next.sequence != d.end.Sequence || d.end.Offset == 0 {
		d.end = cursor{Sequence: next.sequence, FirstOffset: len(d.rows)*round.RowPayloadBytes + len(d.payload)}
	}
	packedBytes := len(d.payload)
	readBytes := int(min(int64(round.RowPayloadBytes-packedBytes), max(0, next.length-d.end.Offset)))
	if err := d.queue.readSubmission(next, d.end.Offset, d.payload[packedBytes:packedBytes+readBytes]); err != nil {
		d.finishSubmission(next, round.Reference{}, fmt.Errorf("read queued submission: %w", err))
		d.end = cursor{Sequence: next.sequence + 1}
		return
	}
	d.payload = d.payload[:packedBytes+readBytes]
	if d.end.Offset += int64(readBytes); d.end.Offset >= next.length {
		d.references[next.sequence] = round.Reference{Round: d.end.FirstRound, Offset: d.end.FirstOffset, Length: next.length, Digest: next.digest}
		d.end = cursor{Sequence: next.sequence + 1}
	}
}

// startEncoding waits for a free encoder and gives it the current row.
func (d *draft) startEncoding() {
	row := round.PackRows(d.payload)[0]
	d.payload, d.rows = d.payload[:0], append(d.rows, commitment.EncodedRow{})
	target := &d.rows[len(d.rows)-1]
	d.encoderSlots <- struct{}{}
	d.encoders.Go(func() {
		defer func() { <-d.encoderSlots }()
		startedAt := time.Now()
		var err error
		*target, err = d.options.Codec.EncodeRow(row)
		d.resultMutex.Lock()
		defer d.resultMutex.Unlock()
		d.encodeErr, d.rowTime = cmp.Or(d.encodeErr, err), max(d.rowTime, time.Since(startedAt))
	})
}

// finishEncoding encodes the last, padded row and waits for all rows.
func (d *draft) finishEncoding() error {
	if len(d.payload) > 0 {
		d.startEncoding()
	}
	d.encoders.Wait()
	if d.encodeErr != nil {
		return fmt.Errorf("encode row: %w", d.encodeErr)
	}
	return nil
}

// finishSubmission answers a submission and logs the result, which is the only
// record of the reference if the submitter is gone.
func (p *Publisher) finishSubmission(queued *submission, reference round.Reference, result error) {
	if err := errors.Join(result, p.queue.finishSubmission(queued, reference, result)); err != nil {
		p.options.Logger.Error("queue file failed", "sha256", queued.digest, "error", err)
	}
	if result == nil {
		p.options.Logger.Info("published", "bytes", queued.length, "sha256", queued.digest, "reference", reference)
	}
}
