package reader_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

func TestReadThatCanDecodeWaitsForTheDownlink(t *testing.T) {
	t.Parallel()
	w := newModelWindow(t, 12, 2, 2)
	w.damaged = map[round.Number]round.ColumnSet{1: round.DataColumns()}
	var err error
	runSimulatedClient(t, w.Network, func(ctx context.Context, r *reader.Reader) {
		// Small reads overtake the large one, and fill the link for longer than the timeout.
		const readCount = 400
		err = r.RunConcurrently(ctx, readCount, readCount, func(ctx context.Context, index int) error {
			header, extent, delay := w.Headers[1], round.Extent{Length: rowBytes}, time.Second
			if index == 0 {
				header, extent.Length, delay = w.Headers[0], 48*rowBytes, 0
			}
			sleepError := r.Sleep(ctx, delay)
			_, err := r.ReadPayload(ctx, header, extent)
			return errors.Join(sleepError, err)
		})
	})
	require.NoError(t, err)
}

func TestHeaderRequestOvertakesQueuedSamples(t *testing.T) {
	t.Parallel()
	w := newModelWindow(t, 12, 2, 1)
	var err error
	runSimulatedClient(t, w.Network, func(ctx context.Context, r *reader.Reader) {
		// Each sample ends with a request for headers, while the later ones fill the link for longer than the timeout.
		err = r.RunConcurrently(ctx, 5, 5, func(ctx context.Context, _ int) error {
			_, err := r.SampleHeader(ctx, w.Headers[0], round.ColumnCount)
			return err
		})
	})
	require.NoError(t, err)
}
