package devnet

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// maxPendingCount lets one submission await its certificate while the next awaits its round.
const maxPendingCount = 2

// publishRandomRows submits RowCount rows after each release, until ctx ends.
func (s *supervisor) publishRandomRows(ctx context.Context, publisher client.Publisher) {
	var submissions errgroup.Group
	submissions.SetLimit(maxPendingCount)
	var isFailing atomic.Bool
	submitRows := func() error {
		_, err := publisher.Submit(ctx, io.LimitReader(rand.Reader, int64(s.RowCount*round.RowPayloadBytes-publishing.MaxOverheadBytes)), client.SubmitOptions{})
		wasFailing := isFailing.Swap(err != nil)
		if err != nil && !wasFailing && ctx.Err() == nil {
			fmt.Fprintf(s.Progress, "Publishing random rows failed and will be retried: %v\n", err)
		}
		return nil
	}
	for fedRound := round.Number(0); ctx.Err() == nil; _ = sleep(ctx, min(pollInterval, s.Layout.Interval/20)) {
		if next := s.getLatestRound(ctx) + 1; next > fedRound && submissions.TryGo(submitRows) {
			fedRound = next
		}
	}
	_ = submissions.Wait() // submitRows never fails.
}

// getLatestRound returns the highest round of the publishers that answer.
func (s *supervisor) getLatestRound(ctx context.Context) (latest round.Number) {
	for _, publisher := range s.manifest.ListPublishers() {
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		status, _ := publisher.GetClient().GetNode(ctx)
		cancel()
		latest = max(latest, status.LatestRound)
	}
	return latest
}
