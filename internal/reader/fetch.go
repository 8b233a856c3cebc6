package reader

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	// windowRows bounds the rows that one Fetch has requested and not yet written.
	// Two segments keep the link busy while one of them finishes.
	windowRows = 2 * maxSegmentRows
	// windowSegments bounds the same in segments, and so the requests in flight.
	windowSegments = 4
)

// pendingSegment is a segment whose payload is being read.
type pendingSegment struct {
	rowCount int64
	payload  chan []byte
}

// Fetch writes the bytes that reference names to output, in order, with bounded
// memory. Each byte is verified against its round's signed header before it is
// written, and the last write happens only if the SHA-256 of all bytes matches.
// So after an error, output has fewer than reference.Length bytes.
func (r *Reader) Fetch(ctx context.Context, reference round.Reference, output io.Writer) error {
	header, err := r.ReadHeader(ctx, reference.Round)
	if err != nil {
		return err
	}
	if header.ID != reference.Round {
		return fmt.Errorf("%w: round %d of this network has another header hash", ErrUnknown, header.Number)
	}
	rounds := &chain{reader: r, tip: header}
	rounds.resolveFork = func(ctx context.Context) (branch, error) { return r.findBranch(ctx, header, reference) }
	return r.fetchChain(ctx, rounds, reference, output)
}

// fetchChain is Fetch along rounds, whose tip is the first round of reference.
func (r *Reader) fetchChain(ctx context.Context, rounds *chain, reference round.Reference, output io.Writer) error {
	group, ctx := errgroup.WithContext(ctx)
	window := semaphore.NewWeighted(windowRows)
	pending := make(chan pendingSegment, windowSegments-1)
	group.Go(func() error {
		return r.visitSegments(ctx, rounds, reference, func(target segment) error {
			next := pendingSegment{rowCount: int64(target.GetRows().Count), payload: make(chan []byte, 1)}
			if err := window.Acquire(ctx, next.rowCount); err != nil {
				return context.Cause(ctx)
			}
			select {
			case pending <- next:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
			group.Go(func() error {
				payload, err := r.readSegment(ctx, target)
				if err == nil {
					next.payload <- payload
				}
				return err
			})
			return nil
		})
	})
	group.Go(func() error { return writeSegments(ctx, reference, pending, window, output) })
	return group.Wait()
}

// visitSegments calls visit for each segment of reference, whose first round is the tip of rounds.
func (r *Reader) visitSegments(ctx context.Context, rounds *chain, reference round.Reference, visit func(segment) error) error {
	if header := rounds.tip; reference.Length > 0 && reference.Offset >= header.PayloadBytes() {
		return fmt.Errorf("%w: offset %d is outside the %d payload bytes of round %d", ErrUnknown, reference.Offset, header.PayloadBytes(), header.Number)
	}
	fullRoundBytes := int64(r.options.Network.MaxRows * round.RowPayloadBytes)
	for offset, remainingBytes := reference.Offset, reference.Length; remainingBytes > 0; offset = 0 {
		length := min(remainingBytes, int64(rounds.tip.PayloadBytes()-offset))
		for _, target := range splitExtent(rounds.tip, round.Extent{Offset: offset, Length: int(length)}) {
			if err := visit(target); err != nil {
				return err
			}
		}
		if remainingBytes -= length; remainingBytes > 0 {
			if err := rounds.advance(ctx, remainingBytes/fullRoundBytes+1); err != nil {
				return err
			}
		}
	}
	return nil
}

func writeSegments(ctx context.Context, reference round.Reference, pending <-chan pendingSegment, window *semaphore.Weighted, output io.Writer) error {
	digest := sha256.New()
	var payload []byte
	for remainingBytes := reference.Length; remainingBytes > 0; {
		next, err := receiveValue(ctx, pending)
		if err == nil {
			payload, err = receiveValue(ctx, next.payload)
		}
		if err != nil {
			return err
		}
		digest.Write(payload)
		if remainingBytes -= int64(len(payload)); remainingBytes > 0 {
			if _, err := output.Write(payload); err != nil {
				return err
			}
		}
		window.Release(next.rowCount)
	}
	if actual := round.Hash(digest.Sum(nil)); actual != reference.Digest {
		return fmt.Errorf("%w: the bytes at this position have SHA-256 %s, but the reference has %s", ErrUnknown, actual, reference.Digest)
	}
	_, err := output.Write(payload)
	return err
}

func receiveValue[T any](ctx context.Context, values <-chan T) (value T, err error) {
	select {
	case value = <-values:
		return value, nil
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}
