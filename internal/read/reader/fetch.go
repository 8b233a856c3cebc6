package reader

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

const (
	// One download reads up to windowRows ahead, which keeps the link busy while a
	// part finishes, and all downloads together maxBufferedRows. Beyond that each
	// still reads one small part at a time, so slow consumers block nobody else. It
	// has fallbackRows while all such parts have at most maxFallbackRows, and else one row.
	// A large download also has one row unless hasFastConsumer, so slow consumers leave those rows to others.
	windowRows      = 2 * maxPartRows
	maxBufferedRows = 3 * maxPartRows
	fallbackRows    = 4
	maxFallbackRows = 2 * fallbackTokenCount * fallbackRows
	// A large download needs one of fallbackTokenCount tokens to request a small part. The
	// token returns with the part, or after fallbackTokenTimeout if that is unavailable.
	fallbackTokenCount   = 6
	fallbackTokenTimeout = 2 * time.Second
	// Small downloads have urgentTokenCount tokens of their own, so that they never wait for large ones.
	urgentTokenCount = 32
	// clientBudgetScale multiplies the shared limits in a client, which need not fit a member's memory.
	clientBudgetScale = 2
	// maxUrgentBytes is the size up to which a download overtakes larger ones, and
	// does not pause for a node's new round.
	maxUrgentBytes = 1 << 20
)

// ErrInvalidRange reports a range that is not within a reference's bytes.
var ErrInvalidRange = errors.New("invalid range")

// Fetch writes the bytes that reference names to output, in order, with bounded
// memory. Each byte is verified against its round's signed header before it is
// written, and the last write happens only if the SHA-256 of all bytes matches.
// So after an error, output has fewer than reference.Length bytes.
func (r *Reader) Fetch(ctx context.Context, reference round.Reference, output io.Writer) error {
	return r.FetchRange(ctx, reference, 0, reference.Length, output)
}

// FetchRange is Fetch for length bytes from offset on. The reference's SHA-256 covers only the whole, so the
// first range of an entry reads all of it before it writes. An empty range only shows that the first byte can be read.
func (r *Reader) FetchRange(ctx context.Context, reference round.Reference, offset, length int64, output io.Writer) error {
	if offset < 0 || length < 0 || length > reference.Length-offset {
		return fmt.Errorf("%w: %d bytes from offset %d, but the reference has %d", ErrInvalidRange, length, offset, reference.Length)
	}
	rounds, err := r.openChain(ctx, reference)
	switch {
	case err != nil:
		return err
	case length == reference.Length:
		return r.fetchChain(ctx, rounds, reference, output)
	case length == 0:
		if err = r.readChain(ctx, rounds, reference, 0, 1, func([]byte) error { return nil }); err == nil {
			_, err = output.Write(nil)
		}
		return err
	}
	verified, err := r.findVerifiedBranch(ctx, rounds.tip, reference)
	if err != nil {
		return err
	}
	return r.readChain(ctx, &chain{reader: r, tip: rounds.tip, choices: maps.Clone(verified)}, reference, offset, length, func(payload []byte) error {
		_, err := output.Write(payload)
		return err
	})
}

// fetchChain is Fetch along rounds, whose tip is the first round of reference.
func (r *Reader) fetchChain(ctx context.Context, rounds *chain, reference round.Reference, output io.Writer) error {
	digest, remainingBytes := sha256.New(), reference.Length
	return r.readChain(ctx, rounds, reference, 0, reference.Length, func(payload []byte) error {
		remainingBytes -= int64(len(payload))
		digest.Write(payload)
		if err := checkDigest(reference, digest); remainingBytes == 0 && err != nil {
			return rounds.explainMismatch(reference, err)
		}
		_, err := output.Write(payload)
		return err
	})
}

// readChain passes length bytes of reference from offset on to write. They are verified only against the headers of rounds.
func (r *Reader) readChain(ctx context.Context, rounds *chain, reference round.Reference, offset, length int64, write func([]byte) error) error {
	d := r.startDownload(ctx, length, write)
	defer d.close()
	if length == 0 {
		return d.write(nil)
	}
	if err := rounds.walkRange(d.ctx, reference, offset, offset+length, d.addExtent); err != nil {
		return err
	}
	return d.flushUntil(func() bool { return false })
}

func checkDigest(reference round.Reference, digest hash.Hash) error {
	if actual := round.Hash(digest.Sum(nil)); actual != reference.Digest {
		return fmt.Errorf("the bytes at this position have SHA-256 %s, but the reference has %s", actual, reference.Digest)
	}
	return nil
}

// ReadPayload returns a byte range of one round's payload, verified against header.
func (r *Reader) ReadPayload(ctx context.Context, header *round.Header, extent round.Extent) (payload []byte, err error) {
	if extent.Offset < 0 || extent.Length < 0 || extent.Length > header.PayloadBytes()-extent.Offset {
		return nil, fmt.Errorf("%w: bytes %d+%d are outside the %d payload bytes of round %d", ErrUnknown, extent.Offset, extent.Length, header.PayloadBytes(), header.Number)
	}
	if err := r.waitForMembers(ctx); err != nil {
		return nil, err
	}
	d := r.startDownload(ctx, int64(extent.Length), func(data []byte) error {
		payload = append(payload, data...)
		return nil
	})
	defer d.close()
	if err := d.addExtent(header, extent); err != nil {
		return nil, err
	}
	err = d.flushUntil(func() bool { return false })
	return payload, err
}

// download reads parts concurrently and writes them in order.
type download struct {
	reader *Reader
	// ctx ends with close.
	ctx         context.Context
	cancel      context.CancelFunc
	priority    fetch.Priority
	flow        fetch.Flow
	write       func([]byte) error
	pending     []pendingPart
	pendingRows int64
	// writtenRows took waitDuration to arrive and writeDuration to be consumed.
	writtenRows                 int64
	waitDuration, writeDuration time.Duration
}

type pendingPart struct {
	// rowCount rows of budget, which may be nil, are reserved until the part is written.
	budget   *semaphore.Weighted
	rowCount int64
	result   chan partResult
}

// partResult keeps an error with its part, so that the parts before it are written first.
type partResult struct {
	payload []byte
	err     error
}

func newPendingPart(part round.Extent, budget *semaphore.Weighted) pendingPart {
	return pendingPart{budget: budget, rowCount: int64(part.GetRows().Count), result: make(chan partResult, 1)}
}

func (p pendingPart) releaseRows() {
	if p.budget != nil {
		p.budget.Release(p.rowCount)
	}
}

type totalBytesKey struct{}

// WithTotalBytes gives the downloads of the returned context the priority of a read of totalBytes, of which they are parts.
func WithTotalBytes(ctx context.Context, totalBytes int) context.Context {
	return context.WithValue(ctx, totalBytesKey{}, int64(totalBytes))
}

// startDownload returns a download of length bytes. The caller must call close.
func (r *Reader) startDownload(ctx context.Context, length int64, write func([]byte) error) *download {
	d := &download{reader: r, priority: fetch.PriorityRead, write: write}
	d.ctx, d.cancel = context.WithCancel(ctx)
	if totalBytes, _ := ctx.Value(totalBytesKey{}).(int64); max(length, totalBytes) <= maxUrgentBytes {
		d.priority = fetch.PriorityUrgent
	}
	return d
}

func (d *download) close() {
	d.cancel()
	for _, unwritten := range d.pending {
		unwritten.releaseRows()
	}
}

func (d *download) addExtent(header *round.Header, extent round.Extent) error {
	for extent.Length > 0 {
		part, isReserved := cutPart(extent, maxPartRows), false
		next, returnToken := newPendingPart(part, d.reader.bufferedRows), func() {}
		err := d.flushUntil(func() bool {
			isReserved = d.pendingRows+next.rowCount <= windowRows && d.reader.bufferedRows.TryAcquire(next.rowCount)
			return isReserved
		})
		if err != nil {
			return err
		}
		if !isReserved {
			if returnToken, err = d.reader.takeFallbackToken(d.ctx, d.priority); err != nil {
				return err
			}
			part, next = d.reserveFallbackPart(extent)
		}
		requested := part
		if next.budget == nil && d.reader.cache != nil {
			part.Length = min(part.Length, maxUnreservedBytes)
		}
		d.pending, d.pendingRows = append(d.pending, next), d.pendingRows+next.rowCount
		d.reader.scheduler.startTask(func() {
			defer returnToken()
			payload, err := d.readPart(header, part, requested)
			next.result <- partResult{payload, err}
		})
		extent = round.Extent{Offset: part.End(), Length: extent.Length - part.Length}
	}
	return nil
}

// readPart returns the bytes of part, which is the start of requested. Only a reader with a cache requests more than part.
func (d *download) readPart(header *round.Header, part, requested round.Extent) ([]byte, error) {
	request := &fetch.Request{Header: header, Priority: d.priority, Flow: &d.flow}
	if d.reader.cache == nil {
		return d.reader.readPart(d.ctx, request, part)
	}
	return d.reader.readCachedPart(d.ctx, request, part, requested)
}

func (r *Reader) takeFallbackToken(ctx context.Context, priority fetch.Priority) (returnToken func(), _ error) {
	tokens := r.fallbackTokens
	if priority == fetch.PriorityUrgent {
		tokens = r.urgentTokens
	}
	if _, err := receiveValue(ctx, r, tokens); err != nil {
		return nil, err
	}
	returnToken = sync.OnceFunc(func() { tokens <- struct{}{} })
	r.scheduler.startTimer(fallbackTokenTimeout, returnToken)
	return returnToken, nil
}

func (d *download) reserveFallbackPart(extent round.Extent) (round.Extent, pendingPart) {
	part := cutPart(extent, fallbackRows)
	isEligible := d.priority == fetch.PriorityUrgent || d.hasFastConsumer()
	if next := newPendingPart(part, d.reader.fallbackRows); isEligible && next.budget.TryAcquire(next.rowCount) {
		return part, next
	}
	part = cutPart(extent, 1)
	return part, newPendingPart(part, nil)
}

// hasFastConsumer reports whether the network limits the download. The first rows show nothing, because sockets buffer them.
func (d *download) hasFastConsumer() bool {
	return d.writtenRows >= fallbackRows && d.writeDuration <= d.waitDuration
}

// flushUntil writes the oldest pending parts until isDone returns true or none is left.
func (d *download) flushUntil(isDone func() bool) error {
	for !isDone() && len(d.pending) > 0 {
		oldest, startedAt := d.pending[0], d.reader.scheduler.getTime()
		result, err := receiveValue(d.ctx, d.reader, oldest.result)
		arrivedAt := d.reader.scheduler.getTime()
		if err = cmp.Or(err, result.err); err == nil {
			err = d.write(result.payload)
		}
		if err != nil {
			return err
		}
		d.pending, d.pendingRows = d.pending[1:], d.pendingRows-oldest.rowCount
		oldest.releaseRows()
		d.writtenRows += oldest.rowCount
		d.waitDuration += arrivedAt.Sub(startedAt)
		d.writeDuration += d.reader.scheduler.getTime().Sub(arrivedAt)
	}
	return nil
}
