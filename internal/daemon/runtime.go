package daemon

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// spareProcessorCount is added to the job workers, so that the kernel schedules
	// the event loop and QUIC at once, and not Go after its 10 ms time slice.
	spareProcessorCount = 2
	// heapReserveBytes is added to the collector's allocation budget, so that a
	// member's whole round fits between two collections. See journal/event-loop.md.
	heapReserveBytes = 24 << 20
	// memberHeapBytes is the size of heap and stacks at which a member stays under
	// 100 MB resident. Near it, the budget shrinks to 1/minGrowthRatio of the live heap.
	memberHeapBytes = 60 << 20
	minGrowthRatio  = 4
	// minLiveHeapBytes bounds GOGC, which also scales the runtime's minimum heap size.
	minLiveHeapBytes = 8 << 20
)

// TuneRuntime sets the Go runtime up for a process that runs only this daemon.
// Call it before Run. GOMAXPROCS and GOGC in the environment take precedence.
func (d *Daemon) TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(d.CoreCount + spareProcessorCount)
	}
	if d.isCollectionScheduled = os.Getenv("GOGC") == ""; d.isCollectionScheduled {
		var limitBytes uint64 = math.MaxUint64
		if d.IsMemberSized {
			limitBytes = memberHeapBytes
		}
		maintainHeapReserve(limitBytes)
	}
}

// maintainHeapReserve sets the allocation budget until the next collection, and
// runs again after that collection.
func maintainHeapReserve(limitBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	debug.SetGCPercent(computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64(), limitBytes))
	runtime.AddCleanup(new(*byte), maintainHeapReserve, limitBytes)
}

// computeGCPercent lets the heap grow by liveBytes plus heapReserveBytes, or less
// if heap and stacks would exceed limitBytes. Unlike GOMEMLIMIT, it never makes
// the collector run continuously when liveBytes is above the limit.
func computeGCPercent(liveBytes, stackBytes, limitBytes uint64) int {
	liveBytes = max(liveBytes, minLiveHeapBytes)
	budgetBytes := min(liveBytes+heapReserveBytes, limitBytes-min(limitBytes, liveBytes+stackBytes))
	return int(max(100*budgetBytes/liveBytes, 100/minGrowthRatio))
}

// collectBetweenRounds runs the garbage collector half an interval after a new
// round, when the node is idle, unless the next round fits in the heap. It
// returns when ctx ends.
func (d *Daemon) collectBetweenRounds(ctx context.Context) {
	notices, cancel := d.Subscribe(func(notice core.Event) bool {
		_, isActivation := notice.(core.RoundActivated)
		return isActivation
	})
	defer cancel()
	var idle <-chan time.Time
	var forecast heapForecast
	for {
		select {
		case _, isOpen := <-notices:
			if !isOpen {
				return // The collector's own pacing still applies.
			}
			idle = time.After(d.Network.Interval / 2)
		case <-idle:
			if !forecast.hasCapacityForRound() {
				runtime.GC()
			}
		case <-ctx.Done():
			return
		}
	}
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
