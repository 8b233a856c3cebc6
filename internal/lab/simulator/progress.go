package simulator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// minReportedBytes hides the message types that a publisher sends little of.
const minReportedBytes = 100_000

// progressReporter writes each interval's figures at its end, because a large run takes an hour to reach its report.
type progressReporter struct {
	*simulation
	// releaseCount is the number of releases that earlier intervals had.
	releaseCount int
	uploads      []*publisherUpload
}

// publisherUpload is what one publisher has sent in the current interval.
type publisherUpload struct {
	node *nodeState
	// startBytes is the uplink's counter at the interval's start.
	startBytes  int64
	bytesByType map[string]int
}

func (s *simulation) scheduleProgress() {
	reporter := &progressReporter{simulation: s, releaseCount: len(s.history.Releases)}
	for _, node := range s.nodes {
		if node.IsPublisher {
			upload := &publisherUpload{node: node, bytesByType: map[string]int{}}
			reporter.uploads, node.Observe = append(reporter.uploads, upload), upload.observeStep
			s.addTask(0, func() { clear(upload.bytesByType) })
		}
	}
	for at := s.plan.Interval - time.Millisecond; at < s.plan.End; at += s.plan.Interval {
		s.addTask(at, reporter.reportInterval)
	}
}

func (u *publisherUpload) observeStep(step engine.Step) {
	u.node.observeStep(step)
	for _, action := range step.Actions {
		var message wire.Message
		switch action := action.(type) {
		case core.Send:
			message = action.Message
		case core.SendChunk:
			message = wire.NewChunk(action.Chunk, action.RequestID)
		default:
			continue
		}
		u.bytesByType[wire.GetTypeName(message)] += wire.GetFrameBytes(message)
	}
}

func (r *progressReporter) reportInterval() {
	members := r.listUndisturbed(scenario.RoleMember)
	for _, release := range r.history.Releases[r.releaseCount:] {
		var waits samples
		for _, member := range members {
			if trace := member.traces[release.GetID()]; trace != nil && trace.acceptedAt > 0 {
				waits.addValue((trace.acceptedAt - r.releasedAt[release.GetID()]).Seconds())
			}
		}
		spread := waits.summarize()
		fmt.Fprintf(r.options.Progress, "  round %d: %d of %d undisturbed members have accepted, p50 %.3f s, p99 %.3f s\n",
			release.Round, len(waits), len(members), spread.P50, spread.P99)
	}
	r.releaseCount = len(r.history.Releases)
	for _, upload := range r.uploads {
		totalBytes, byType := upload.node.Host.Counters.Uplink.Bytes, upload.bytesByType
		var parts []string
		for _, name := range slices.SortedFunc(maps.Keys(byType), func(a, b string) int { return cmp.Or(byType[b]-byType[a], cmp.Compare(a, b)) }) {
			if byType[name] >= minReportedBytes {
				parts = append(parts, fmt.Sprintf("%s %.1f", name, float64(byType[name])/1e6))
			}
		}
		if len(parts) > 0 {
			fmt.Fprintf(r.options.Progress, "  %s sent %.1f MB in this interval: %s\n",
				upload.node.planned.Name, float64(totalBytes-upload.startBytes)/1e6, strings.Join(parts, ", "))
		}
		upload.startBytes = totalBytes
		clear(byType)
	}
}
