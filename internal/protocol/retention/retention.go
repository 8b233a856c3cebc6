// Package retention prunes expired rounds and scrubs the retained ones.
package retention

import (
	"errors"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// scanRounds is the number of rounds that pruning examines at each end of
	// the candidates, which keeps its time constant.
	scanRounds = 256
	// scrubsPerInterval rounds are read back in each interval, so a pass takes a
	// quarter of the retention window.
	scrubsPerInterval = 4
)

// RoundsPruned is a notice that the rounds below OldestRound are deleted.
type RoundsPruned struct{ OldestRound round.Number }

// Status describes pruning and scrubbing since the start.
type Status struct {
	// OldestRound is the lowest round that is not pruned.
	OldestRound        round.Number
	ScrubbedRoundCount int
	// DamageCount counts the failed reads, from the scrub or any other reader.
	DamageCount int
	// PruneError is the error of the last attempt to prune, or nil.
	PruneError error
}

// Keeper is the retention component.
type Keeper struct {
	context                *core.Context
	syncer                 *headers.Syncer
	status                 Status
	scrubCursor            round.Number
	isPruning, isScrubbing bool
}

// NewKeeper returns a keeper that starts work with core.Started.
func NewKeeper(context *core.Context, initial core.InitialState, syncer *headers.Syncer) *Keeper {
	return &Keeper{context: context, syncer: syncer, status: Status{OldestRound: max(1, initial.OldestRound)}}
}

// GetStatus returns the state of pruning and scrubbing.
func (k *Keeper) GetStatus() Status { return k.status }

// HandleEvent implements core.Component.
func (k *Keeper) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		// A random start covers all rounds even if the node restarts often.
		k.scrubCursor = k.status.OldestRound + k.context.Random.Uint64N(max(k.context.NewestRound, k.status.OldestRound)-k.status.OldestRound+1)
		k.context.Every(k.context.Config.Interval, k.pruneRounds)
		k.context.Every(k.context.Config.Interval/scrubsPerInterval, k.scrubNextRound)
	case serving.RepairNeeded:
		if event.Err != nil {
			k.status.DamageCount++
		}
	}
}

func (k *Keeper) pruneRounds() {
	config := k.context.Config
	if k.isPruning || k.context.NewestRound < k.status.OldestRound+config.RetentionRounds {
		return
	}
	k.isPruning = true
	job := &pruneJob{
		lastCandidate: k.context.NewestRound - config.RetentionRounds, floor: k.syncer.GetFloorRound(),
		releasedBefore: k.context.Wall.Add(-time.Duration(config.RetentionRounds) * config.Interval),
	}
	k.context.StartJob(job, func() {
		k.isPruning = false
		hasAdvanced := job.oldest > k.status.OldestRound
		k.status.OldestRound, k.status.PruneError = job.oldest, job.err
		k.syncer.RaiseFloorRound(job.oldest)
		if hasAdvanced {
			k.context.Notify(RoundsPruned{OldestRound: job.oldest})
			k.pruneRounds()
		}
	})
}

// pruneJob prunes up to the newest round that is a window old both by its
// number and by the local clock. Rounds without a header are pruned when a
// later round is, or when they are below floor and precede all stored rounds.
type pruneJob struct {
	lastCandidate, floor round.Number
	releasedBefore       time.Time

	oldest round.Number
	err    error
}

func (*pruneJob) GetQueue() core.Queue { return core.QueueBackground }

func (j *pruneJob) Run(resources core.Resources) {
	j.oldest, _ = resources.Store.GetBounds()
	if j.oldest > j.lastCandidate {
		return
	}
	bound, err := j.findBound(resources.Store)
	if err == nil && bound > j.oldest {
		err = resources.Store.PruneBefore(bound)
	}
	j.err = err
	j.oldest, _ = resources.Store.GetBounds()
}

func (j *pruneJob) findBound(source store.Store) (round.Number, error) {
	span := min(scanRounds-1, j.lastCandidate-j.oldest)
	var rounds []store.Round
	for _, first := range []round.Number{j.lastCandidate - span, j.oldest} {
		var err error
		if rounds, err = source.ListRounds(first, first+span); err != nil {
			return 0, err
		}
		for _, stored := range slices.Backward(rounds) {
			if !slices.ContainsFunc(stored.Variants, func(v store.Variant) bool { return !v.ReleasedAt.Before(j.releasedBefore) }) {
				return stored.Number + 1, nil
			}
		}
	}
	if len(rounds) > 0 {
		return min(rounds[0].Number, j.floor), nil
	}
	return min(j.oldest+span+1, j.floor), nil
}

func (k *Keeper) scrubNextRound() {
	isConfirming := len(k.context.ActiveRounds) > 0 && k.context.Now-k.context.NewestRoundSeenAt < k.context.Config.Interval/3
	if k.isScrubbing || isConfirming || k.context.NewestRound == 0 {
		return
	}
	if k.scrubCursor < k.status.OldestRound || k.scrubCursor > k.context.NewestRound {
		k.scrubCursor = k.status.OldestRound
	}
	k.isScrubbing = true
	job := &scrubJob{number: k.scrubCursor, columns: k.context.GetCustodyColumns(k.scrubCursor)}
	k.context.StartJob(job, func() {
		k.isScrubbing = false
		k.scrubCursor++
		k.status.ScrubbedRoundCount++
		if job.err != nil || job.isIncomplete {
			k.context.Notify(serving.RepairNeeded{Number: job.number, Err: job.err})
		}
	})
}

// scrubJob reads everything stored for one round. The store checks each
// checksum and stops listing what is damaged.
type scrubJob struct {
	number round.Number
	// columns are the advertised columns of the round.
	columns round.ColumnSet

	// isIncomplete is set if a header, a verdict or one of columns is not listed. A
	// segment whose log was lost while it was not in memory loads without an error.
	isIncomplete bool
	err          error
}

func (*scrubJob) GetQueue() core.Queue { return core.QueueBackground }

func (j *scrubJob) Run(resources core.Resources) {
	rounds, err := resources.Store.ListRounds(j.number, j.number)
	j.recordError(err)
	j.isIncomplete = len(rounds) == 0
	for _, stored := range rounds {
		for _, variant := range stored.Variants {
			j.isIncomplete = j.isIncomplete || !variant.IsAccepted || !variant.Columns.Contains(j.columns)
			id := round.ID{Number: j.number, Hash: variant.Hash}
			_, err = resources.Store.ReadHeader(id)
			j.recordError(err)
			if variant.IsAccepted {
				_, err = resources.Store.ReadVerdict(id)
				j.recordError(err)
			}
			if variant.RowCount == 0 {
				continue
			}
			for column := range variant.Columns.All() {
				_, err = resources.Store.ReadColumn(id, column)
				j.recordError(err)
			}
		}
	}
}

func (j *scrubJob) recordError(err error) {
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		j.err = err
	}
}
