package publishing

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

const (
	// minOpenLimit rounds may always be open, so a withheld round stops no other.
	minOpenLimit = 2
	// minTargetLatency exceeds the latency of a healthy network with ordinary round trips.
	minTargetLatency = 2 * time.Second
	// The target latency is targetLatencyPercent of the unloaded latency, if that is more.
	targetLatencyPercent = 125
	// The backoff is minBackoff, doubled for each round beyond the bound, up to health.GetMaxReleasePause.
	minBackoff = 5 * time.Second
)

// openRound is a signed round that is neither complete nor given up.
type openRound struct {
	*signedRound
	// countAtSigning is the number of open rounds just after its signing, and peakCount the highest since.
	countAtSigning, peakCount int
	// rowsAtSigning is the sum of their rows at that time.
	rowsAtSigning int
}

// pacer bounds the open rounds of one term by what the network completes within a target
// latency. A round is complete once it is sealed and certified. Its commit would be no
// signal of load, because that also waits for an earlier round that is withheld.
// journal/decisions/open-rounds.md has the measurements.
type pacer struct {
	context *core.Context
	// open is ordered by round number.
	open      []*openRound
	openLimit int
	// provenRowCount is rowsAtSigning of the last round that has set openLimit. Many open rounds
	// that were small or empty say nothing about as many full ones.
	provenRowCount int
	// minSpacing spreads openLimit releases over a latency. Members prefer the newest round, so a burst would starve its first.
	minSpacing time.Duration
	// unloadedLatency is the least latency since that of the last round that never had more than one other
	// open beside it. So it follows the round trips and the disks, but not a queue of rounds.
	unloadedLatency time.Duration
	lastReleaseAt   time.Duration
	newestComplete  round.Number
	// Releases were delayed from delayedSince to delayedUntil, without a pause that ends wasRecentlyDelayed.
	delayedSince, delayedUntil time.Duration
}

func newPacer(context *core.Context) *pacer {
	return &pacer{context: context, openLimit: minOpenLimit}
}

func (p *pacer) getTargetLatency() time.Duration {
	return max(minTargetLatency, p.unloadedLatency*targetLatencyPercent/100)
}

// getEarliestRelease returns the time before which no further round may be released. Beyond the
// bound that is the end of a backoff, because a stalled round is given up only in favor of a later one.
func (p *pacer) getEarliestRelease() time.Duration {
	limit := p.openLimit
	if len(p.open) > 0 && p.context.Now-p.open[0].releaseAt > p.getTargetLatency() ||
		p.countOpenRows() >= 2*p.provenRowCount+minOpenLimit*p.context.Config.MaxRows {
		limit = minOpenLimit
	}
	if len(p.open) < limit {
		return p.lastReleaseAt + p.minSpacing
	}
	// The rounds before a complete one may be withheld, or left from an outage.
	excessCount := len(p.open) - p.countOpenUpTo(p.newestComplete) - limit
	backoff, maxBackoff := minBackoff, health.GetMaxReleasePause(p.context.Config.Interval)
	for ; excessCount > 0 && backoff < maxBackoff; excessCount-- {
		backoff *= 2
	}
	return p.lastReleaseAt + min(backoff, maxBackoff)
}

func (p *pacer) countOpenRows() (rowCount int) {
	for _, open := range p.open {
		rowCount += open.rowCount
	}
	return rowCount
}

func (p *pacer) countOpenUpTo(number round.Number) int {
	if index := slices.IndexFunc(p.open, func(open *openRound) bool { return open.id.Number > number }); index >= 0 {
		return index
	}
	return len(p.open)
}

func (p *pacer) addRound(signed *signedRound) {
	p.lastReleaseAt = signed.releaseAt
	added := &openRound{signedRound: signed, countAtSigning: len(p.open) + 1, rowsAtSigning: p.countOpenRows() + signed.rowCount}
	p.open = core.AppendBounded(p.open, core.MaxUncertifiedRounds, added)
	for _, open := range p.open {
		open.peakCount = max(open.peakCount, len(p.open))
	}
}

// removeDecided forgets the rounds that a checkpoint of round committed has given up.
func (p *pacer) removeDecided(committed round.Number) {
	p.open = slices.Delete(p.open, 0, p.countOpenUpTo(committed))
}

// completeRound sets the bound from the latency of signed. hasQueuedData is set while any submission is unacknowledged.
func (p *pacer) completeRound(signed *signedRound, hasQueuedData bool) {
	index := slices.IndexFunc(p.open, func(open *openRound) bool { return open.signedRound == signed })
	if index < 0 {
		return
	}
	completed, latency := p.open[index], max(time.Millisecond, p.context.Now-signed.releaseAt)
	p.open, p.newestComplete = slices.Delete(p.open, index, index+1), max(p.newestComplete, signed.id.Number)
	p.context.RoundLatency = min(latency, 2*p.context.Config.GetVerdictTimeout())
	// A round that has overtaken another, or that lacks the waiting data, says too little about the load.
	if index > 0 || signed.rowCount == 0 && hasQueuedData {
		return
	}
	if completed.peakCount <= minOpenLimit || latency < p.unloadedLatency {
		p.unloadedLatency = latency
	}
	// The network has completed countAtSigning rounds within latency.
	sustainedCount := int(time.Duration(completed.countAtSigning) * p.getTargetLatency() / latency)
	p.openLimit = max(minOpenLimit, min(sustainedCount+1, 2*completed.countAtSigning+minOpenLimit))
	p.provenRowCount, p.minSpacing = completed.rowsAtSigning, min(latency/time.Duration(p.openLimit), minTargetLatency)
}

// wasRecentlyDelayed reports whether a release has waited lately. The next one is not due before an interval.
func (p *pacer) wasRecentlyDelayed() bool {
	config := p.context.Config
	return p.context.IsReleaseDelayed || p.delayedUntil > 0 && p.context.Now-p.delayedUntil < config.Interval+config.GetVerdictTimeout()
}

// setDelayed records whether the round that is due has to wait.
func (p *pacer) setDelayed(isDelayed bool) {
	if isDelayed && !p.wasRecentlyDelayed() {
		p.delayedSince = p.context.Now
	}
	if isDelayed || p.context.IsReleaseDelayed {
		p.delayedUntil = p.context.Now
	}
	p.context.IsReleaseDelayed = isDelayed
}

// listProblems describes delays that have lasted for a verdict timeout.
func (p *pacer) listProblems() []health.Problem {
	now, config, delayedUntil := p.context.Now, p.context.Config, p.delayedUntil
	if p.context.IsReleaseDelayed {
		delayedUntil = now
	}
	if !p.wasRecentlyDelayed() || delayedUntil-p.delayedSince < config.GetVerdictTimeout() {
		return nil
	}
	cause := fmt.Sprintf("the members need %s to seal and certify a round", p.context.RoundLatency.Round(time.Second/10))
	if len(p.open) > 0 && now-p.open[0].releaseAt > p.context.RoundLatency {
		cause = fmt.Sprintf("round %d has lacked its seal or certificate for %s", p.open[0].id.Number, (now - p.open[0].releaseAt).Round(time.Second/10))
	}
	return []health.Problem{health.RoundsDelayed.NewProblem("For %s, rounds have been released less often than every %s, because %s. Open rounds: %d.",
		(now - p.delayedSince).Round(time.Second), config.Interval, cause, len(p.open))}
}
