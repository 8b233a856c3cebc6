package runner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/worker"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const publisherPollPeriod = 100 * time.Millisecond

// releaseRounds signs each live round half an interval ahead and has the
// publisher release it. Rounds that fall due while it is down follow its restart.
func (r *run) releaseRounds(ctx context.Context) error {
	parent := r.selectVariant(r.plan.PreloadedRounds, 0)
	for index, planned := range r.plan.Rounds {
		if index > 0 && !worker.WaitUntil(ctx, r.getTime(planned.At-r.plan.Interval/2)) {
			return nil
		}
		var command worker.ReleaseCommand
		var hashes []round.Hash
		for variant := range planned.CountVariants() {
			at := r.getTime(planned.At + time.Duration(variant)*planned.SecondHeaderAfter)
			header, _, err := r.signRound(parent, variant, time.UnixMicro(int64(at)))
			if err != nil {
				return fmt.Errorf("sign round %d: %w", planned.Number, err)
			}
			command.Headers, command.At, hashes = append(command.Headers, header.Encode()), append(command.At, at), append(hashes, header.Hash)
		}
		parent = round.ID{Number: planned.Number, Hash: hashes[0]}
		r.releaseRound(ctx, planned, command, hashes)
	}
	return nil
}

// releaseRound returns once the publisher has released every variant, or ctx ends.
func (r *run) releaseRound(ctx context.Context, planned scenario.Round, command worker.ReleaseCommand, hashes []round.Hash) {
	publisher := r.nodes[scenario.PublisherIndex]
	var instructed *process
	for releasedCount := 0; releasedCount < len(hashes); {
		if current, isServing := publisher.getProcess(); isServing && current != instructed {
			instructed = current
			current.send(worker.Command{Release: &command})
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(publisherPollPeriod):
		case event := <-publisher.releases:
			if slices.Index(hashes, event.Released.Hash) == releasedCount {
				release := history.NewRelease(planned, releasedCount, event.Released.Hash, event.At)
				r.writer.Write(history.Record{Release: &release})
				releasedCount++
				r.mutex.Lock()
				r.headerHashes[planned.Number] = hashes[:releasedCount]
				r.mutex.Unlock()
			}
		}
	}
}

// selectVariant returns the ID of a round's variant number choice modulo the
// variant count. The hash is zero if this host does not know the round.
func (r *run) selectVariant(number round.Number, choice int) round.ID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	id := round.ID{Number: number}
	if hashes := r.headerHashes[number]; len(hashes) > 0 {
		id.Hash = hashes[choice%len(hashes)]
	}
	return id
}

// getPlannedRound returns the plan of a live round, or an honest one for a preloaded round.
func (r *run) getPlannedRound(number round.Number) scenario.Round {
	if number <= r.plan.PreloadedRounds {
		return scenario.Round{Number: number, Behavior: scenario.ReleaseHonest, ColumnLimit: round.ColumnCount}
	}
	return r.plan.Rounds[number-r.plan.PreloadedRounds-1]
}

// getReadableRounds returns the oldest round that is safely inside the retention
// window and the number of rounds from it on that are half an interval old.
func (r *run) getReadableRounds() (oldest round.Number, count int) {
	dueCount := (history.Now().Sub(r.origin) + r.plan.Interval/2) / r.plan.Interval
	newest := r.plan.PreloadedRounds + uint64(min(max(0, int(dueCount)), len(r.plan.Rounds)))
	count = int(min(newest, max(1, r.plan.RetentionRounds-1)))
	return newest - uint64(count) + 1, count
}
