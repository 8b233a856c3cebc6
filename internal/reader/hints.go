package reader

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/custody"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/membership/remote"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// hintCache lets a new client read without the whole directory, which is 1.2 MB
// with the registry at 6,000 members. Hints are the bootstrap nodes and one
// unverified sample of records. They only select the nodes that are asked for
// columns, and the first scarce column or missing header replaces them with the
// directory.
type hintCache struct {
	once sync.Once
	// The other fields are set by once. finished is closed when the download has ended.
	finished  chan struct{}
	expiresAt time.Time
	directory atomic.Pointer[membership.Directory]
}

// canUseHints reports whether hints stand in for the directory. The first call
// without a directory starts their download.
func (r *Reader) canUseHints() bool {
	if r.getCachedDirectory() != nil || len(r.options.Network.Bootstrap) == 0 {
		return false
	}
	r.hints.once.Do(func() {
		r.hints.finished, r.hints.expiresAt = make(chan struct{}), time.Now().Add(directoryLifetime)
		go func() {
			defer close(r.hints.finished)
			r.hints.directory.Store(r.downloadHints())
		}()
	})
	return time.Now().Before(r.hints.expiresAt)
}

func (r *Reader) downloadHints() *membership.Directory {
	ctx, cancel := r.withTimeout(r.pool.context, "no bootstrap node supplied records")
	defer cancel()
	// Without a sample, columns become scarce, which starts the download of the directory.
	sample, _ := runHedged(ctx, r.pool, hedgedRequest[[]*membership.Record]{
		listPeers: r.listKnownNodes, extraDialCount: extraBootstrapDials,
		onFailure: func(_ int, isExhausted bool) bool { return isExhausted && r.getCachedDirectory() != nil },
		request: request[[]*membership.Record]{requestID: directoryRequestID, run: func(ctx context.Context, e *exchange) ([]*membership.Record, error) {
			return remote.SampleRecords(ctx, e)
		}},
	})
	records := map[identity.NodeID]*membership.Record{}
	for _, record := range sample {
		records[record.NodeID] = record
	}
	for _, node := range r.options.Network.Bootstrap {
		// A node ID determines the columns that every member keeps.
		record := membership.NewRecord(node.PublicKey, nil, 0, custody.NewHistory(custody.MinGroupCount))
		if sampled := records[record.NodeID]; sampled != nil {
			record = membership.NewRecord(node.PublicKey, nil, sampled.UplinkBitsPerSecond, sampled.Custody)
			record.IsPublisher = sampled.IsPublisher
		}
		record.Addresses, records[record.NodeID] = node.Addresses, record
	}
	return membership.NewDirectory(slices.Collect(maps.Values(records)))
}

// surveyBootstrapNodes runs s while the hints download, and waits for both. It
// requires that canUseHints has returned true.
func (r *Reader) surveyBootstrapNodes(ctx context.Context, s *survey) ([]*round.Header, error) {
	surveyContext, cancel := r.withTimeout(ctx, fmt.Sprintf("none of the %d bootstrap nodes answered", len(r.options.Network.Bootstrap)))
	defer cancel()
	s.extraDialCount = extraBootstrapDials
	headers, err := r.runSurvey(surveyContext, s)
	if err == nil {
		_, err = receiveValue(ctx, r.hints.finished)
	}
	return headers, err
}
