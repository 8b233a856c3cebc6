package node

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/timerfd"
	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/budget"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

// TrafficFileName is the file in a data directory that keeps the traffic count.
const TrafficFileName = "traffic.json"

// maxSaveDeferralCount bounds the samples for which a due save waits for the end of a round.
const maxSaveDeferralCount = 12

// trafficMonitor feeds a budget.Tracker and keeps its state on disk. Its methods run on one goroutine.
type trafficMonitor struct {
	node    *Node
	tracker *budget.Tracker
	// sample is the newest reading of the machine.
	sample        budget.Sample
	deferralCount int
	isSaveFailing bool
}

// openTrafficMonitor must precede the event loop. It counts from zero if the file is unreadable.
func (n *Node) openTrafficMonitor() *trafficMonitor {
	m := &trafficMonitor{node: n, tracker: budget.NewTracker(n.config.Budget)}
	encoded, err := vfs.ReadFile(vfs.OS, m.getPath())
	if err == nil {
		err = m.tracker.Restore(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Logger.Warn("cannot read the traffic count; counting from zero", "path", m.getPath(), "error", err)
	}
	m.sample.Now = n.Now()
	m.updateTraffic()
	return m
}

func (m *trafficMonitor) getPath() string {
	return filepath.Join(m.node.DataDirectory, TrafficFileName)
}

// run keeps Node.traffic and the machine's limit current until ctx ends, and then saves the count.
func (m *trafficMonitor) run(ctx context.Context) {
	m.checkTraffic(ctx)
	timerfd.RunPeriodically(ctx, healthCheckInterval, func() { m.checkTraffic(ctx) })
	m.updateTraffic()
	m.saveTraffic()
}

func (m *trafficMonitor) checkTraffic(ctx context.Context) {
	var wasLimited, isBetweenRounds bool
	if m.node.Inspect(ctx, func(machine *protocol.Machine) {
		m.sample, wasLimited, isBetweenRounds = m.node.readTrafficSample(machine), machine.IsTrafficLimited, machine.IsBetweenRounds()
	}) != nil {
		return // The node is stopping.
	}
	if isLimited := m.updateTraffic().IsLimited; isLimited != wasLimited {
		_ = m.node.Inject(ctx, core.TrafficLimitChanged{IsLimited: isLimited}) // It fails only on a stopping node.
	}
	if !m.tracker.IsSaveDue() {
		return
	}
	// During a round, this fsync could delay that of the verdict.
	if m.deferralCount++; isBetweenRounds || m.deferralCount > maxSaveDeferralCount {
		m.saveTraffic()
	}
}

func (m *trafficMonitor) updateTraffic() budget.Traffic {
	m.sample.ReceivedBytes, m.sample.SentBytes = m.node.Transport.GetMeter().GetTotals()
	traffic := m.tracker.Update(m.sample)
	m.node.traffic.Store(&traffic)
	return traffic
}

func (m *trafficMonitor) saveTraffic() {
	encoded, err := m.tracker.Save()
	if err == nil {
		err = vfs.WriteFile(vfs.OS, m.getPath(), encoded)
	}
	if err != nil && !m.isSaveFailing {
		m.node.Logger.Warn("cannot save the traffic count", "path", m.getPath(), "error", err)
	}
	m.isSaveFailing, m.deferralCount = err != nil, 0
}

// readTrafficSample runs on the event loop. It dates the sample by the publisher's clock
// once that is known, because a wrong local one would select another month.
func (n *Node) readTrafficSample(machine *protocol.Machine) budget.Sample {
	backfill := machine.Backfill.GetStatus()
	meanRowCount, _ := n.observed.roundSizes.getMeanRowCount()
	return budget.Sample{
		Now: machine.Wall.Add(-estimateClockOffset(n.observed.headerDelays).Truncate(time.Minute)), Uptime: machine.Now,
		BackfilledBytes: backfill.ReceivedBytes, MissingBytes: backfill.MissingBytes,
		Demand: budget.EstimateDemand(machine.Config, machine.Custody.GetCurrentCount(), meanRowCount),
	}
}

// diagnoseBudget adds the problems of the budgets to observations.
func diagnoseBudget(status Status, observations *health.Observations) {
	requiredBytes := status.DiskRequiredBytes
	if observations.IsForecastPreliminary {
		requiredBytes = 0
	}
	observations.Reported = append(observations.Reported, status.Traffic.ListProblems()...)
	observations.Reported = append(observations.Reported, budget.ListDiskProblems(status.DiskBudgetBytes, status.DiskUsedBytes, requiredBytes)...)
	if errors.Is(observations.SpaceError, budget.ErrExceeded) {
		observations.Reported = append(observations.Reported, health.OfferOverBudget.NewProblem("The node does not offer its group_count, which is %v.", observations.SpaceError))
		observations.SpaceError = nil
	}
}
