package daemon

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// spareProcessorCount is added to the job workers, so that the kernel schedules
	// the event loop and QUIC at once, and not Go after its 10 ms time slice.
	spareProcessorCount = 2
	// minGrowthRatio keeps the allocation budget at 1/minGrowthRatio of the live heap or more.
	minGrowthRatio = 4
	// minLiveHeapBytes bounds GOGC, which also scales the runtime's minimum heap size.
	minLiveHeapBytes = 8 << 20
	// prefaultMarginBytes is how far below its goal the heap is left untouched. Half of it took members of 6,000 past 100 MB.
	prefaultMarginBytes = 6 << 20
	// prefaultBlockBytes is too large for the stack.
	prefaultBlockBytes = 128 << 10
)

// heapPolicy sizes the collector's allocation budget. See journal/decisions/event-loop.md.
type heapPolicy struct {
	// reserveBytes lets a whole round's allocations fit between two collections.
	reserveBytes uint64
	// limitBytes is the size of heap and stacks beyond which the budget does not reach.
	limitBytes uint64
}

var (
	// The limit keeps a member under 100 MB resident, with its program and the runtime's metadata.
	memberHeapPolicy      = heapPolicy{reserveBytes: 24 << 20, limitBytes: 60 << 20}
	fullCustodyHeapPolicy = heapPolicy{reserveBytes: 256 << 20, limitBytes: math.MaxUint64}

	// collectorMutex makes a change of both GOGC and GOMEMLIMIT atomic.
	collectorMutex     sync.Mutex
	initialMemoryLimit = debug.SetMemoryLimit(-1)
)

// TuneRuntime sets the Go runtime up for a process that runs only this daemon.
// Call it before Run. GOMAXPROCS and GOGC in the environment take precedence.
func (d *Daemon) TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(d.CoreCount + spareProcessorCount)
		d.isProcessorCountAdaptive = d.IsMemberSized()
	}
	d.isTimerSlackAdaptive = true
	d.isCollectionScheduled = os.Getenv("GOGC") == ""
	if d.isCollectionScheduled {
		maintainHeapPolicy(d)
	}
}

// maintainHeapPolicy sets the allocation budget until the next collection, and
// runs again after that collection.
func maintainHeapPolicy(d *Daemon) {
	policy := fullCustodyHeapPolicy
	if d.IsMemberSized() {
		policy = memberHeapPolicy
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	collectorMutex.Lock()
	defer collectorMutex.Unlock()
	debug.SetGCPercent(policy.computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()))
	debug.SetMemoryLimit(initialMemoryLimit)
	runtime.AddCleanup(new(*byte), maintainHeapPolicy, d)
}

// postponeCollection expresses the heap's goal as a memory limit until the next collection. The runtime
// then omits its collection after two minutes, which costs a starved member as much as a round.
func postponeCollection() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	collectorMutex.Lock()
	defer collectorMutex.Unlock()
	if debug.SetMemoryLimit(-1) != initialMemoryLimit {
		return
	}
	metrics.Read(samples)
	limitBytes := samples[0].Value.Uint64() + samples[1].Value.Uint64()
	for _, heapClass := range samples[2:] {
		limitBytes -= heapClass.Value.Uint64()
	}
	debug.SetMemoryLimit(min(int64(limitBytes), initialMemoryLimit))
	debug.SetGCPercent(-1)
}

// computeGCPercent lets the heap grow by liveBytes plus reserveBytes, or less if
// heap and stacks would exceed limitBytes. Unlike GOMEMLIMIT, it never makes the
// collector run continuously when liveBytes is above the limit.
func (p heapPolicy) computeGCPercent(liveBytes, stackBytes uint64) int {
	liveBytes = max(liveBytes, minLiveHeapBytes)
	budgetBytes := min(liveBytes+p.reserveBytes, p.limitBytes-min(p.limitBytes, liveBytes+stackBytes))
	return int(max(100*budgetBytes/liveBytes, 100/minGrowthRatio))
}

// collectBetweenRounds runs the garbage collector half an interval after a new
// round, when the node is idle, unless it is a member whose next round fits in
// the heap. A larger node always collects, so that each round reuses the pages of
// the last and most of its reserve never becomes resident. It returns when ctx ends.
func (d *Daemon) collectBetweenRounds(ctx context.Context) {
	notices, cancel := d.Subscribe(func(notice core.Event) bool {
		_, isActivation := notice.(core.RoundActivated)
		return isActivation
	})
	defer cancel()
	var idle <-chan time.Time
	var forecast heapForecast
	var prefaultedBytes uint64
	for {
		select {
		case _, isOpen := <-notices:
			if !isOpen {
				return // The collector's own pacing still applies.
			}
			idle = time.After(d.GetNetwork().Interval / 2)
		case <-idle:
			if d.WasRecentlyStarved() {
				postponeCollection() // A starved node has no idle time, so the fewest collections are best.
				continue
			}
			if !d.IsMemberSized() {
				runtime.GC()
			} else if !forecast.hasCapacityForRound() || readHeapGoal() > prefaultedBytes+prefaultMarginBytes {
				prefaultedBytes = readHeapGoal()
				prefaultAndCollect()
				forecast.hasCapacityForRound() // The next forecast leaves out those allocations.
			}
		case <-ctx.Done():
			return
		}
	}
}

// readHeapGoal returns the heap size of the next collection, up to a member's limit.
func readHeapGoal() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	return min(samples[0].Value.Uint64(), memberHeapPolicy.limitBytes)
}

// prefaultAndCollect fills the heap nearly to its goal with garbage, and collects that. The runtime
// keeps as many pages resident as were in use at a collection, so the next rounds cause few page
// faults. On a virtual machine those cost 8% of a round. See journal/decisions/small-rounds.md.
func prefaultAndCollect() {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}}
	metrics.Read(samples)
	usedBytes, goalBytes := samples[0].Value.Uint64()+samples[1].Value.Uint64(), readHeapGoal()
	// After a collection that the garbage triggered, the one below would find few pages in use.
	percent := debug.SetGCPercent(-1)
	for ; usedBytes+prefaultMarginBytes < goalBytes; usedBytes += prefaultBlockBytes {
		block := make([]byte, prefaultBlockBytes)
		for offset := 0; offset < len(block); offset += os.Getpagesize() {
			block[offset] = 1
		}
	}
	debug.SetGCPercent(percent)
	runtime.GC()
}

// heapForecast predicts the allocations of a round from those of the previous one.
type heapForecast struct{ totalAllocatedBytes uint64 }

// hasCapacityForRound reports whether the heap stays below its goal if the node
// allocates twice as much as it did since the previous call. The factor covers
// variation, and the collector starting before the goal.
func (f *heapForecast) hasCapacityForRound() bool {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	totalAllocatedBytes, heapBytes, goalBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	roundBytes := totalAllocatedBytes - f.totalAllocatedBytes
	f.totalAllocatedBytes = totalAllocatedBytes
	return heapBytes+2*roundBytes < goalBytes
}
