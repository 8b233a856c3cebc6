package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
)

const (
	// A host's load is sampled every loadSamplePeriod for loadDuration after a release.
	loadSamplePeriod = 100 * time.Millisecond
	loadDuration     = 2 * time.Second
	maxHostCoreCount = 1024
	maxHostSlowdown  = 100
)

// ErrInvalidHosts reports a HostLayout that is out of range.
var ErrInvalidHosts = errors.New("invalid host layout")

// HostLayout describes the machines of a run on real processes. In the zero
// value, each node has a machine with the scenario's core count to itself.
type HostLayout struct {
	// Count is the number of hosts. Each of the first DedicatedCount nodes has
	// one to itself, and the other nodes are dealt to the other hosts in turn.
	Count, DedicatedCount int
	netmodel.ComputerOptions
	// SlowdownDeviation is the standard deviation of the logarithm of the hosts' slowdowns.
	SlowdownDeviation float64
	// Delay is the one-way delay that the real network adds between two hosts.
	Delay time.Duration
	// HasSingleThreadedMembers limits each member to one core at a time.
	HasSingleThreadedMembers bool
}

func (l *HostLayout) validate(nodeCount int) error {
	var problem string
	switch {
	case *l == HostLayout{HasSingleThreadedMembers: l.HasSingleThreadedMembers}:
		return nil
	case l.Count < 1 || l.Count > nodeCount:
		problem = fmt.Sprintf("host count is %d, expected 1 to %d", l.Count, nodeCount)
	case l.DedicatedCount < 0 || l.DedicatedCount >= l.Count:
		problem = fmt.Sprintf("dedicated host count is %d, expected 0 to %d", l.DedicatedCount, l.Count-1)
	case l.CoreCount < 1 || l.CoreCount > maxHostCoreCount:
		problem = fmt.Sprintf("core count is %d, expected 1 to %d", l.CoreCount, maxHostCoreCount)
	case !(l.Slowdown >= 0 && l.Slowdown <= maxHostSlowdown):
		problem = fmt.Sprintf("slowdown is %g, expected 0 to %d", l.Slowdown, maxHostSlowdown)
	case !(l.SlowdownDeviation >= 0 && l.SlowdownDeviation <= 1):
		problem = fmt.Sprintf("slowdown deviation is %g, expected 0 to 1", l.SlowdownDeviation)
	case min(l.TunnelCPU, l.Delay) < 0 || max(l.TunnelCPU, l.Delay) > time.Second:
		problem = fmt.Sprintf("tunnel CPU time is %s and delay is %s, expected 0s to 1s", l.TunnelCPU, l.Delay)
	default:
		return nil
	}
	return fmt.Errorf("%w: %s", ErrInvalidHosts, problem)
}

// drawComputer returns the options of one host.
func (l *HostLayout) drawComputer(random *rand.Rand) netmodel.ComputerOptions {
	options := l.ComputerOptions
	options.Slowdown = cmp.Or(l.Slowdown, 1) * math.Exp(l.SlowdownDeviation*random.NormFloat64())
	return options
}

// getHostIndex returns the host of a node. Count must be positive.
func (l *HostLayout) getHostIndex(node int) int {
	hostIndex, _ := scenario.LocateNode(node, l.Count, l.DedicatedCount)
	return hostIndex
}

// getDelay returns what the real network adds to the delay between two nodes.
func (l *HostLayout) getDelay(from, to int) time.Duration {
	if l.Count == 0 || l.getHostIndex(from) == l.getHostIndex(to) {
		return 0
	}
	return l.Delay
}

// getComputer returns a node's host, or nil if the layout has none.
func (s *simulation) getComputer(node int) *netmodel.Computer {
	if len(s.computers) == 0 {
		return nil
	}
	return s.computers[s.options.Hosts.getHostIndex(node)]
}

// scheduleLoadSamples records each host's busiest history.LoadWindow after each release.
func (s *simulation) scheduleLoadSamples() {
	const windowSampleCount = int(history.LoadWindow / loadSamplePeriod)
	capacity := history.LoadWindow * time.Duration(s.options.Hosts.CoreCount)
	for _, planned := range s.plan.Rounds {
		first, busyTimes := len(s.history.HostLoads), make([][]time.Duration, len(s.computers))
		for index := range s.computers {
			s.history.HostLoads = append(s.history.HostLoads, history.HostLoad{Host: index, Round: planned.Number})
		}
		sampleLoads := func() {
			for index, computer := range s.computers {
				busyTimes[index] = append(busyTimes[index], computer.BusyTime)
				busyTime := computer.BusyTime - busyTimes[index][max(0, len(busyTimes[index])-1-windowSampleCount)]
				load := &s.history.HostLoads[first+index]
				load.Peak = max(load.Peak, min(1, float64(busyTime)/float64(capacity)))
			}
		}
		for at := planned.At; at <= min(planned.At+loadDuration, s.plan.End); at += loadSamplePeriod {
			s.addTask(at, sampleLoads)
		}
	}
}
