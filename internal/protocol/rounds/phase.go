package rounds

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

const (
	// An active round has stalled after a third of an interval if no chunk of it
	// came for an eighth, but never sooner than twice and once minStallTime.
	minStallTime = 750 * time.Millisecond
	// queueingDelayRatio times the queueing delay of replies is added, as a chunk takes several hops.
	queueingDelayRatio = 4
)

// Phase says which component fetches the missing columns of one variant of a round.
type Phase int

// The phases. An activated round passes from PhaseLive to PhaseInactive, directly or
// through PhaseStalled.
const (
	// PhaseInactive leaves the round to backfill.
	PhaseInactive Phase = iota
	// PhaseLive leaves it to confirmation.
	PhaseLive
	// PhaseStalled lets backfill search for what confirmation still awaits.
	PhaseStalled
)

// PhaseChanged is a notice that Round.GetPhase has changed for the round of Header.
type PhaseChanged struct {
	core.EventMarker
	Header *round.Header
}

// activity is the state behind a round's phase.
type activity struct {
	phase      Phase
	progressAt time.Duration
	stallTimer *core.Timer
}

// Activate is Open for a round that confirmation fetches. The caller must call
// Deactivate, and then Close.
func (t *Table) Activate(header *round.Header) *Round {
	t.context.ActiveRounds[header.ID] = true
	r := t.Open(header)
	r.RecordProgress()
	r.activity.stallTimer = t.context.After(max(t.context.Config.Interval/3, 2*minStallTime), r.checkProgress)
	t.context.Notify(core.RoundActivated{Header: header})
	r.setPhase(PhaseLive)
	return r
}

// Deactivate leaves what an active round still lacks to backfill.
func (r *Round) Deactivate() {
	r.activity.stallTimer.Stop()
	delete(r.table.context.ActiveRounds, r.Header.ID)
	r.table.context.Defer(func() { r.table.syncer.EnqueueHeader(r.Header) })
	r.setPhase(PhaseInactive)
}

// RecordProgress records that a missing chunk has arrived.
func (r *Round) RecordProgress() { r.activity.progressAt = r.table.context.Now }

func (r *Round) checkProgress() {
	context := r.table.context
	if context.IsSlowDownlinkFull() {
		r.RecordProgress()
	}
	stallTime := max(context.Config.Interval/8, minStallTime)
	stallAt := r.activity.progressAt + stallTime + queueingDelayRatio*context.Peers.GetQueueingDelay()
	if context.Now < stallAt {
		r.activity.stallTimer = context.After(min(stallAt-context.Now, stallTime), r.checkProgress)
	} else {
		r.setPhase(PhaseStalled)
	}
}

func (r *Round) setPhase(phase Phase) {
	r.activity.phase = phase
	r.table.context.Notify(PhaseChanged{Header: r.Header})
}

// GetPhase returns the round's phase.
func (r *Round) GetPhase() Phase { return r.activity.phase }

// GetPriority returns the priority of downloads for the round: urgent while it is
// the newest and active, and otherwise defaultPriority.
func (r *Round) GetPriority(defaultPriority fetch.Priority) fetch.Priority {
	newest := r.table.context.NewestHeader
	if r.GetPhase() != PhaseInactive && newest != nil && newest.ID == r.Header.ID {
		return fetch.PriorityUrgent
	}
	return defaultPriority
}

// IsLive reports whether the variant id is in PhaseLive.
func (t *Table) IsLive(id round.ID) bool {
	return t.open[id] != nil && t.open[id].GetPhase() == PhaseLive
}

// HasLiveVariant reports whether any variant of round number is in PhaseLive.
func (t *Table) HasLiveVariant(number round.Number) bool {
	for id := range t.context.ActiveRounds {
		if id.Number == number && t.IsLive(id) {
			return true
		}
	}
	return false
}
