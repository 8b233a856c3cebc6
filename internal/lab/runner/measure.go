package runner

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/report"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/worker"
)

const (
	loadSamplePeriod = 100 * time.Millisecond
	// maxLoadSampleCount keeps the samples of the longest round interval.
	maxLoadSampleCount = int(time.Hour / loadSamplePeriod)
)

// sampleUse says what a node's samples are for.
type sampleUse int

const (
	sampleForDiscovery sampleUse = iota
	sampleForBaseline
	sampleForMeasurement
)

// measureRounds samples every node shortly before each release, so that the
// samples enclose whole rounds and do not load the host during confirmation.
func (r *run) measureRounds(ctx context.Context) {
	use := sampleForBaseline
	for index := 0; index <= len(r.plan.Rounds); index++ {
		at := r.getTime(min(time.Duration(index)*r.plan.Interval, r.plan.End) - r.plan.Interval/8)
		if r.isResumed && at < history.Now() {
			continue
		}
		if !worker.WaitUntil(ctx, at) {
			return
		}
		for _, node := range r.nodes {
			node.requestSample(use)
		}
		if use == sampleForMeasurement {
			r.finishRound(r.plan.Rounds[index-1])
		}
		use = sampleForMeasurement
	}
}

func (n *node) requestSample(use sampleUse) {
	n.mutex.Lock()
	n.sampleUse = use
	n.mutex.Unlock()
	n.sendCommand(worker.Command{IsSample: true})
	if use == sampleForBaseline && n.Name == n.run.ProfiledNode {
		n.sendCommand(worker.Command{ProfilePath: filepath.Join(n.run.Directory, n.Name+".prof")})
	}
}

func (n *node) addSample(at history.Time, sample *worker.Sample) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	current, previous := sample.Traffic, n.lastSample.Traffic
	n.lastSample = *sample
	if n.sampleUse != sampleForMeasurement {
		return
	}
	n.traffic.ReceivedBytes += current.ReceivedBytes - previous.ReceivedBytes
	n.traffic.SentBytes += current.SentBytes - previous.SentBytes
	n.traffic.DroppedPacketCount += current.DroppedPacketCount - previous.DroppedPacketCount
	n.traffic.CPUSeconds += current.CPUSeconds - previous.CPUSeconds
	for name, byteCount := range current.ReceivedByType {
		if added := byteCount - previous.ReceivedByType[name]; added > 0 {
			n.traffic.ReceivedByType[name] += added
		}
	}
	sample.Usage.At, sample.Usage.Node = at, n.Index
	n.run.writer.Write(history.Record{Usage: &sample.Usage})
	sample.Link.At, sample.Link.Node = at, n.Index
	n.run.writer.Write(history.Record{LinkSample: &sample.Link})
}

func (r *run) addAcceptance(source *node, number round.Number, at history.Time) {
	if source.Role != scenario.RolePublisher && source.Behavior == scenario.BehaviorHonest {
		r.triggers.observeSignal(scenario.SignalAcceptance, number, at)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if source.Role == scenario.RoleMember && source.Behavior == scenario.BehaviorHonest {
		r.acceptances[number] = append(r.acceptances[number], at)
	}
}

// finishRound records the host's load from a round's release until its last
// acceptance on this host so far, and prints the round's progress.
func (r *run) finishRound(planned scenario.Round) {
	r.mutex.Lock()
	acceptances := r.acceptances[planned.Number]
	clear(r.acceptances)
	r.mutex.Unlock()
	releasedAt := r.getTime(planned.At)
	end := releasedAt.Add(history.LoadWindow)
	waits := make([]report.Seconds, len(acceptances))
	for index, at := range acceptances {
		end, waits[index] = max(end, at), report.Seconds(at.Sub(releasedAt).Seconds())
	}
	load := history.HostLoad{Host: r.cluster.HostIndex, Round: planned.Number, Peak: r.load.getPeak(releasedAt, end)}
	r.writer.Write(history.Record{HostLoad: &load})
	r.printProgress("round %d: %d members accepted, %v after its scheduled time, host CPU %.0f%%", planned.Number, len(waits), report.NewDistribution(waits), 100*load.Peak)
}

type loadSample struct {
	at                    history.Time
	busyTicks, totalTicks uint64
}

// loadMonitor samples the CPU time of the whole host, other programs included.
type loadMonitor struct {
	mutex   sync.Mutex
	samples []loadSample
}

func (m *loadMonitor) run(ctx context.Context) error {
	for worker.WaitUntil(ctx, history.Now().Add(loadSamplePeriod)) {
		text, err := os.ReadFile("/proc/stat")
		if err != nil {
			return fmt.Errorf("measure host load: %w", err)
		}
		sample := parseLoadSample(string(text))
		sample.at = history.Now()
		m.mutex.Lock()
		m.samples = append(m.samples[max(0, len(m.samples)-maxLoadSampleCount):], sample)
		m.mutex.Unlock()
	}
	return nil
}

// parseLoadSample sums the first line of /proc/stat: user, nice, system, idle,
// iowait, irq, softirq and steal. Time stolen by a hypervisor counts as busy.
func parseLoadSample(text string) (sample loadSample) {
	const idleIndex, iowaitIndex, stealIndex = 4, 5, 8
	line, _, _ := strings.Cut(text, "\n")
	for index, field := range strings.Fields(line) {
		if ticks, err := strconv.ParseUint(field, 10, 64); err == nil && index <= stealIndex {
			sample.totalTicks += ticks
			if index != idleIndex && index != iowaitIndex {
				sample.busyTicks += ticks
			}
		}
	}
	return sample
}

// getPeak returns the highest busy share over any history.LoadWindow in [start, end].
func (m *loadMonitor) getPeak(start, end history.Time) (peak float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	findSample := func(at history.Time) int {
		index, _ := slices.BinarySearchFunc(m.samples, at, func(sample loadSample, at history.Time) int { return int(sample.at - at) })
		return min(index, len(m.samples)-1)
	}
	for at := start; at.Add(history.LoadWindow) <= end && len(m.samples) > 0; at = at.Add(loadSamplePeriod) {
		// A saturated host can starve the monitor for a whole window, which then widens.
		lastIndex := findSample(at.Add(history.LoadWindow - loadSamplePeriod/2))
		first, last := m.samples[max(0, min(findSample(at.Add(-loadSamplePeriod/2)), lastIndex-1))], m.samples[lastIndex]
		if last.totalTicks > first.totalTicks {
			peak = max(peak, float64(last.busyTicks-first.busyTicks)/float64(last.totalTicks-first.totalTicks))
		}
	}
	return peak
}
