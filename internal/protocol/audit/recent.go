package audit

import (
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
)

const (
	// A report visits every record, so its lifetime grows with their number beyond
	// uncachedRecordCount. Its share of the processor is then the same in any network.
	lifetimePerRecord   = 10 * time.Millisecond
	uncachedRecordCount = 256
)

// recentValue caches a value that is computed from the findings on all members.
type recentValue[T any] struct {
	value     T
	expiresAt time.Duration
}

func (r *recentValue[T]) getValue(context *core.Context, computeValue func() T) T {
	if context.Now >= r.expiresAt {
		lifetime := time.Duration(len(context.Directory.ListRecords())-uncachedRecordCount) * lifetimePerRecord
		r.value, r.expiresAt = computeValue(), context.Now+lifetime
	}
	return r.value
}

// expireWithin shortens the remaining lifetime of the cached value to at most lifetime.
func (r *recentValue[T]) expireWithin(context *core.Context, lifetime time.Duration) {
	r.expiresAt = min(r.expiresAt, context.Now+lifetime)
}

// GetRecentCoverage returns a function that builds the report of GetCoverage, for periodic callers.
// Any goroutine may call it. The report is up to a minute old with 6,000 members.
func (a *Auditor) GetRecentCoverage() func() coverage.Report {
	return a.recentCoverage.getValue(a.context, func() func() coverage.Report { return sync.OnceValue(a.GetCoverage().BuildReport) })
}
