package backpressure

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// minTimingCount reports are needed for an estimate.
const minTimingCount = 4

// TimingMonitor is the core.Component that writes core.Context.SamplingTime on a publisher.
type TimingMonitor struct {
	context *core.Context
	// durations holds each member's newest report since the last release.
	durations map[identity.NodeID]time.Duration
}

// NewTimingMonitor returns a monitor without reports.
func NewTimingMonitor(context *core.Context) *TimingMonitor {
	return &TimingMonitor{context: context, durations: map[identity.NodeID]time.Duration{}}
}

// HandleEvent implements core.Component.
func (m *TimingMonitor) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.RoundReleased:
		if len(m.durations) < minTimingCount {
			m.context.SamplingTime /= 2
		}
		clear(m.durations)
	case core.TermEnded:
		m.context.SamplingTime = 0
	case core.MessageReceived:
		report, isReport := event.Message.(*wire.SamplingReport)
		if !isReport || m.context.Directory.GetRecord(event.Peer) == nil {
			return
		}
		limit := m.context.Config.Interval
		if report.IsShortOfCpu {
			limit = max(limit, minCPUBudget)
		}
		m.durations[event.Peer] = min(time.Duration(report.Milliseconds)*time.Millisecond, limit)
		if len(m.durations) >= minTimingCount {
			m.context.SamplingTime = slices.Sorted(maps.Values(m.durations))[len(m.durations)/4]
		}
	}
}
