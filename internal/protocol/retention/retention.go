// Package retention prunes expired rounds and scrubs the retained ones.
package retention

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// scrubsPerInterval rounds are read back in each interval, while one is added,
// so a pass takes a third of the retention window.
const scrubsPerInterval = 4

// RoundsPruned is a notice that Status.OldestRound has risen.
type RoundsPruned struct{ core.EventMarker }

// Status describes pruning and scrubbing since the start.
type Status struct {
	// OldestRound is the lowest round that is not pruned.
	OldestRound round.Number
	// PruneError is the error of the last attempt to prune, or nil.
	PruneError error
}

// Keeper is the retention component.
type Keeper struct {
	context     *core.Context
	syncer      *headers.Syncer
	status      Status
	scrubCursor round.Number
	isScrubbing bool
	pruner      pruner
}

// NewKeeper returns a keeper that starts work with core.Started.
func NewKeeper(context *core.Context, initial core.InitialState, syncer *headers.Syncer) *Keeper {
	k := &Keeper{context: context, syncer: syncer, status: Status{OldestRound: max(1, initial.OldestRound)}}
	k.pruner = pruner{Keeper: k, newestID: round.ID{Number: initial.NewestRound}}
	return k
}

// GetStatus returns the state of pruning and scrubbing.
func (k *Keeper) GetStatus() Status { return k.status }

// HandleEvent implements core.Component.
func (k *Keeper) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		k.pruner.uptimeOffset = -k.context.Now
		// A random start covers all rounds even if the node restarts often.
		k.scrubCursor = k.status.OldestRound + k.context.Random.Uint64N(max(k.context.NewestRound, k.status.OldestRound)-k.status.OldestRound+1)
		k.context.Repeat(func() time.Duration { return k.context.Config.Interval }, k.pruner.continueWork)
		k.context.Repeat(func() time.Duration { return k.context.Config.Interval / scrubsPerInterval }, k.scrubNextRound)
	case core.HeaderVerified:
		k.pruner.observeHeader(event.Header)
	case headers.CaughtUp:
		if event.NewestHeader != nil {
			k.pruner.observeHeader(event.NewestHeader)
		}
	}
}
