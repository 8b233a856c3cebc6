package reader

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// overdueIntervalCount intervals without a newer header suggest that the connected nodes are cut off.
const overdueIntervalCount = 2

// currentSampleCount random nodes are asked by findCurrentNodes.
const currentSampleCount = 32

// staleDetector records since when the connected nodes have reported the same newest header.
type staleDetector struct {
	mutex             sync.Mutex
	id                round.ID
	seenAt, idleUntil time.Time
}

// isSearchDue also uses the time since newest was first seen, because the local clock may be behind.
func (d *staleDetector) isSearchDue(newest *round.Header, now time.Time, interval time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.id != newest.ID {
		d.id, d.seenAt, d.idleUntil = newest.ID, now, time.Time{}
	}
	return max(now.Sub(d.seenAt), now.Sub(newest.ReleasedAt)) >= overdueIntervalCount*interval && !now.Before(d.idleUntil)
}

func (d *staleDetector) postponeSearch(until time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.idleUntil = until
}

// searchBeyondPeers returns newest, the result of answers, or if that is overdue a newer header
// of a random other member. Queries prefer connected nodes, which can all be behind one partition.
func (r *Reader) searchBeyondPeers(ctx context.Context, newest *round.Header, answers headerAnswers) *round.Header {
	interval := r.GetNetwork().Interval
	if !r.staleness.isSearchDue(newest, r.scheduler.getTime(), interval) {
		return newest
	}
	others := slices.DeleteFunc(r.listKnownNodes(), func(node *membership.Record) bool {
		_, hasAnswered := answers.oldestRounds[node.NodeID]
		return hasAnswered
	})
	ctx, cancel := r.withTimeoutCause(ctx, silentNodeDelay, errNoReply)
	defer cancel()
	var newer atomic.Pointer[round.Header]
	var answerCount atomic.Int64
	r.Poll(ctx, Poll{Nodes: others, SampleCount: absenceQuorum}, func(ctx context.Context, other *membership.Record) bool {
		reply, err := r.ReadHeadersFrom(ctx, other, 0, 1)
		if header := round.SelectNewest(reply.Headers); header != nil && header.IsNewerThan(newest) {
			newer.Store(header)
		}
		return newer.Load() != nil || err == nil && answerCount.Add(1) >= newestQuorum
	})
	if newer.Load() == nil {
		r.staleness.postponeSearch(r.scheduler.getTime().Add(max(interval, silentNodeDelay)))
	}
	return cmp.Or(newer.Load(), newest)
}

// currentNode is a node whose newest header is of the newest term.
type currentNode struct {
	record      *membership.Record
	newestRound round.Number
}

// findCurrentNodes asks random nodes for their newest headers. It returns the newest of those and
// newest, which may be nil, and the nodes that reported a header of the returned one's term.
func (r *Reader) findCurrentNodes(ctx context.Context, newest *round.Header) (_ *round.Header, current []currentNode) {
	nodes := r.drawSample(r.listKnownNodes(), currentSampleCount)
	headers := make([]*round.Header, len(nodes))
	// A node that fails is left out, and the caller's next request reports a canceled ctx.
	r.Poll(ctx, Poll{Nodes: nodes, Concurrency: currentSampleCount, RequestTimeout: silentNodeDelay}, func(ctx context.Context, node *membership.Record) bool {
		reply, _ := r.ReadHeadersFrom(ctx, node, 0, 1)
		headers[slices.Index(nodes, node)] = round.SelectNewest(reply.Headers)
		return false
	})
	if reported := round.SelectNewest(headers); reported.IsNewerThan(newest) {
		newest = reported
	}
	for index, header := range headers {
		if header != nil && header.Term == newest.Term {
			current = append(current, currentNode{nodes[index], header.Number})
		}
	}
	return newest, current
}
