package worker

import (
	"context"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/workload"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// WaitUntil returns true at the given time, or false as soon as ctx ends.
func WaitUntil(ctx context.Context, at history.Time) bool {
	select {
	case <-time.After(at.Sub(history.Now())):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (w *worker) releaseRounds(ctx context.Context) (err error) {
	var source *workload.Source
	for ctx.Err() == nil && err == nil {
		select {
		case <-ctx.Done():
		case command := <-w.releases:
			if source == nil {
				source, err = workload.NewSource(w.spec.Workload)
			}
			if err == nil {
				err = w.releaseRound(ctx, source, command)
			}
		}
	}
	return err
}

// releaseRound prepares every variant before it releases the first.
func (w *worker) releaseRound(ctx context.Context, source *workload.Source, command ReleaseCommand) error {
	headers, columns := make([]*round.Header, len(command.Headers)), make([][]commitment.VerifiedChunk, len(command.Headers))
	for variant, encoded := range command.Headers {
		header, err := round.DecodeHeader(encoded)
		if err != nil {
			return err
		}
		rows, err := source.EncodeRound(header.Number, variant)
		if err == nil {
			columns[variant], err = source.Codec.AssembleColumns(header, rows)
		}
		if err != nil {
			return fmt.Errorf("prepare round %d: %w", header.Number, err)
		}
		headers[variant] = header
	}
	for variant, header := range headers {
		// A disk fault at the publisher delays the release until it ends.
		for at := command.At[variant]; WaitUntil(ctx, at); at = history.Now().Add(time.Second) {
			err := w.daemon.Release(ctx, header, columns[variant])
			if err == nil {
				break
			}
			w.daemon.Logger.Warn("release failed", "round", header.Number, "error", err)
		}
	}
	return nil
}
