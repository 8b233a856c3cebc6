// Package backpressure limits rounds to the size that the members sample within an interval.
//
// In each round, a Reporter on a few random members tells the publisher how long they
// need. The publisher's Window scales the round's size by that. journal/decisions/back-pressure.md
// has the measurements.
package backpressure

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// minBudget exceeds the time to sample on a healthy network, which does not fall with the interval.
	minBudget = 1700 * time.Millisecond

	// minCPUBudget replaces it for a member that is short of CPU time. Much of that time is a fixed cost of each
	// round, so the publisher releases fewer rounds instead. Two or three of them then share this budget.
	minCPUBudget = 10 * time.Second

	// fixedLatency is the least part of a round's time that more rows do not lengthen, but at most half of that time.
	fixedLatency = 150 * time.Millisecond

	// These are percentages of the budget. A member reports at reportPercent at the latest,
	// and the publisher decides at decisionPercent, before it packs the next round. Rounds
	// shrink if they need more than latePercent.
	reportPercent   = 50
	decisionPercent = 60
	latePercent     = 90
)

// getBudget returns a percentage of the time that a member may need for a round.
func getBudget(config *core.Config, percent time.Duration) time.Duration {
	return max(minBudget, config.Interval) * percent / 100
}

// getTargetTime returns the time for which rounds are sized. It leaves the links some idle time.
func getTargetTime(config *core.Config) time.Duration {
	return max(time.Second, config.Interval) * 4 / 5
}

// timeLimits are the times by which a member's report is judged.
type timeLimits struct{ budget, target time.Duration }

func getTimeLimits(config *core.Config, isShortOfCPU bool) timeLimits {
	if isShortOfCPU {
		budget := max(minCPUBudget, config.Interval)
		return timeLimits{budget: budget, target: budget * 4 / 5}
	}
	return timeLimits{budget: getBudget(config, 100), target: getTargetTime(config)}
}

// Window is the row limit of one term.
type Window struct {
	// HasUncommittedData keeps an empty round from raising the limit, because that data may be packed again.
	HasUncommittedData bool

	context  *core.Context
	rowLimit int
	// hasDecided is set once reports have set rowLimit.
	hasDecided bool
	// isIdle is set if the last released round has no rows.
	isIdle bool
	// usualReportCount is the decayed peak of the number of reporters per decision.
	usualReportCount int
	// proposals holds each member's lowest limit since the last decision, and
	// recentProposals its newest since the last release.
	proposals, recentProposals map[identity.NodeID]int
	catchingUp                 catchUpTracker
}

// NewWindow returns a window that allows full rounds.
func NewWindow(context *core.Context) *Window {
	return &Window{
		context: context, rowLimit: round.RowCountLimit,
		proposals: map[identity.NodeID]int{}, recentProposals: map[identity.NodeID]int{}, catchingUp: catchUpTracker{},
	}
}

// GetRowLimit also keeps a round within what the members' advertised links carry,
// which is known before the first report.
func (w *Window) GetRowLimit() int {
	config := w.context.Config
	linkTime := getTargetTime(config)
	if w.catchingUp.hasEnoughMembers(w.context) {
		linkTime = linkTime * 2 / 3
	}
	linkLimit := int(time.Duration(config.MaxRows) * linkTime / max(linkTime, w.context.FullRoundTime))
	if w.isFirstOverload() {
		linkLimit = linkLimit * 2 / 3
	}
	return max(1, min(w.rowLimit, linkLimit))
}

// isFirstOverload reports whether the links are too slow for full rounds, and no report
// has shown yet how much of their rate is lost to retransmissions.
func (w *Window) isFirstOverload() bool {
	return !w.hasDecided && w.context.FullRoundTime > getBudget(w.context.Config, latePercent)
}

// HandleEvent collects reports, and decides once after each release.
func (w *Window) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.RoundReleased:
		if w.isIdle = event.Header.RowCount() == 0; w.isIdle && !w.HasUncommittedData { // Nobody reports on an idle network.
			w.rowLimit = min(round.RowCountLimit, 2*w.rowLimit)
		}
		clear(w.recentProposals)
		w.context.After(getBudget(w.context.Config, decisionPercent), w.decideLimit)
	case core.MessageReceived:
		switch report := event.Message.(type) {
		case *wire.SamplingReport:
			if w.context.Directory.GetRecord(event.Peer) != nil {
				w.addReport(event.Peer, report)
			}
		case *wire.CatchUpReport:
			if w.context.Directory.GetRecord(event.Peer) != nil {
				w.catchingUp[event.Peer] = w.context.Now
			}
		}
	}
}

func (w *Window) addReport(member identity.NodeID, report *wire.SamplingReport) {
	allowed, proposal := getTimeLimits(w.context.Config, report.IsShortOfCpu), w.rowLimit
	if w.isFirstOverload() {
		proposal = w.GetRowLimit()
	}
	if duration := time.Duration(report.Milliseconds) * time.Millisecond; duration > 0 {
		scaleRows := func(available time.Duration) int {
			return int(min(round.RowCountLimit, time.Duration(report.RowCount)*available/duration))
		}
		if lateTime := allowed.budget * latePercent / 100; duration > lateTime {
			if scaleRows(allowed.target) > proposal {
				return // It is about an earlier, larger round, and the limit has fallen far enough.
			}
			proposal = min(proposal, scaleRows(allowed.target))
		} else {
			// A small round consists mostly of latency, so in proportion to its time the limit would take many rounds to recover.
			latency := min(fixedLatency, duration/2)
			grownCount := int(min(round.RowCountLimit, time.Duration(report.RowCount)*(allowed.target-latency)/(duration-latency)))
			// Latency alone can exceed the target, so a timely round allows one more row.
			proposal = max(proposal, grownCount, min(int(report.RowCount)+1, scaleRows(lateTime)))
		}
	}
	w.recentProposals[member] = proposal
	if earlier, hasReported := w.proposals[member]; !hasReported || proposal < earlier {
		w.proposals[member] = proposal
	}
}

// countIgnoredProposals returns how many of the lowest proposals decide nothing, however
// few members report. After an empty round only late reports are honest, so it is the usual quarter then.
func (w *Window) countIgnoredProposals() int {
	directory := w.context.Directory
	count := min(len(directory.ListRecords())-len(directory.ListPublishers()), reporterCount) / 4
	if !w.isIdle { // Overloaded members may not report at all.
		return min(count, 1)
	}
	return count
}

func (w *Window) decideLimit() {
	ignoredCount := w.countIgnoredProposals()
	if len(w.proposals) <= ignoredCount && selectLimit(w.proposals, ignoredCount) < w.rowLimit {
		if w.isIdle {
			clear(w.proposals)
		}
		return
	}
	previousLimit := w.rowLimit
	// Much faster sampling ends an overload, whatever the round before has needed.
	recent := selectLimit(w.recentProposals, ignoredCount)
	if 3*len(w.recentProposals) >= len(w.proposals) && recent >= min(2*w.rowLimit, round.RowCountLimit) {
		w.rowLimit = recent
	} else {
		w.rowLimit = max(1, selectLimit(w.proposals, ignoredCount))
	}
	// The members that are too overloaded to report would not allow a larger round.
	if 4*len(w.proposals) < w.usualReportCount {
		w.rowLimit = min(w.rowLimit, previousLimit)
	}
	w.usualReportCount = max(min(len(w.proposals), reporterCount), w.usualReportCount*7/8)
	w.hasDecided = true
	clear(w.proposals)
}

// selectLimit returns the limit that suits three quarters of proposals, so that a few
// slow or hostile members decide nothing. It skips at least ignoredCount, or all but the highest, and is 0 if there are none.
func selectLimit(proposals map[identity.NodeID]int, ignoredCount int) int {
	if len(proposals) == 0 {
		return 0
	}
	return slices.Sorted(maps.Values(proposals))[max(len(proposals)/4, min(ignoredCount, len(proposals)-1))]
}
