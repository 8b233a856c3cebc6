package rebuild

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/download"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// maxSessions bounds the stripes in memory, and maxSessionsPerInterval the
	// download and CPU time that other members can cause.
	maxSessions            = 4
	maxSessionsPerInterval = 8
	// sessionIntervals is how long a stripe is kept after the last request for it.
	sessionIntervals = 3
	// maxWaiters bounds the requests that wait for one stripe, and
	// maxRepliesPerPeer those of one peer that a session answers with data.
	maxWaiters        = 512
	maxRepliesPerPeer = 4
)

// session gathers and rebuilds one stripe, and keeps it for later requests.
type session struct {
	id     round.ID
	stripe int
	header *round.Header
	chunks [round.ColumnCount]commitment.VerifiedChunk
	held   round.ColumnSet
	// waiters is not empty exactly while the session is working.
	waiters     []waiter
	replyCounts map[identity.NodeID]int
	// isInvalid is set if the stripe does not rebuild to its commitments.
	isInvalid bool
	expiry    *core.Timer
}

type waiter struct {
	peer identity.NodeID
	// onFinished receives served if the session holds every column, backfilling
	// if fewer than 64 were found, and another status if a substitute may do better.
	onFinished func(*session, wire.ColumnStatus)
}

func (r *Rebuilder) handleStripeRequest(peer identity.NodeID, request *wire.StripeRequest) {
	record, columns := r.context.Directory.GetRecord(peer), round.DecodeColumnSet(request.Columns)
	reply := func(finished *session, status wire.ColumnStatus) {
		for column := range columns.All() {
			result := &wire.ColumnResult{RequestId: request.RequestId, Round: request.Round, Column: uint32(column), Status: status}
			if status != wire.ColumnStatus_COLUMN_STATUS_SERVED {
				r.context.Send(peer, result)
				continue
			}
			r.scheduler.Enqueue(&upload.Item{Peer: peer, Class: upload.ClassRebuild, Chunk: finished.chunks[column], RequestID: request.RequestId})
			r.scheduler.Enqueue(&upload.Item{Peer: peer, Class: upload.ClassRebuild, Message: result})
		}
	}
	switch {
	case record == nil:
		// Only members can make a node work.
	case !record.GetColumns(request.Round).Contains(columns):
		reply(nil, wire.ColumnStatus_COLUMN_STATUS_NOT_CUSTODIED)
	default:
		r.obtainStripe(round.ID{Number: request.Round, Hash: round.Hash(request.HeaderHash)}, int(request.Stripe), waiter{peer, reply})
	}
}

func (r *Rebuilder) obtainStripe(id round.ID, stripe int, requester waiter) {
	current := r.openSession(id, stripe)
	if current == nil || len(current.waiters) >= maxWaiters || current.replyCounts[requester.peer] >= maxRepliesPerPeer ||
		slices.ContainsFunc(current.waiters, func(w waiter) bool { return w.peer == requester.peer }) {
		requester.onFinished(nil, wire.ColumnStatus_COLUMN_STATUS_THROTTLED)
		return
	}
	if current.waiters = append(current.waiters, requester); len(current.waiters) > 1 {
		return
	}
	current.expiry.Stop()
	if current.header != nil {
		r.gatherStripe(current)
		return
	}
	job := &readJob{id: id}
	r.context.StartJob(job, func() {
		r.reportDamage(job)
		r.loadSession(current, job)
	})
}

// openSession returns the session of a stripe, or nil if a limit forbids a new one.
func (r *Rebuilder) openSession(id round.ID, stripe int) *session {
	siblingCount, stripeLimit := 0, 1
	for _, existing := range r.sessions {
		if existing.id == id && existing.stripe == stripe {
			return existing
		}
		if existing.id == id {
			siblingCount++
			if existing.header != nil {
				// In a network with few members, each must take several stripes.
				stripeLimit = 1 + 2*r.context.Config.CountStripes(existing.header.RowCount())/(len(r.rankMembers(existing.header))+1)
			}
		}
	}
	if siblingCount >= stripeLimit || r.sessionCount >= maxSessionsPerInterval {
		return nil
	}
	if len(r.sessions) >= maxSessions {
		index := slices.IndexFunc(r.sessions, func(s *session) bool { return len(s.waiters) == 0 })
		if index < 0 {
			return nil
		}
		r.closeSession(r.sessions[index])
	}
	r.sessionCount++
	r.context.After(r.context.Config.Interval, func() { r.sessionCount-- })
	opened := &session{id: id, stripe: stripe, replyCounts: map[identity.NodeID]int{}}
	r.sessions = append(r.sessions, opened)
	return opened
}

func (r *Rebuilder) closeSession(closed *session) {
	closed.expiry.Stop()
	r.sessions = slices.DeleteFunc(r.sessions, func(other *session) bool { return other == closed })
}

func (r *Rebuilder) loadSession(current *session, job *readJob) {
	header, config := job.header, r.context.Config
	if index := slices.IndexFunc(r.recentHeaders, func(h *round.Header) bool { return h.ID == current.id }); index >= 0 {
		header = r.recentHeaders[index]
	}
	if header == nil || current.stripe >= config.CountStripes(header.RowCount()) ||
		!slices.ContainsFunc(r.rankMembers(header), func(record *membership.Record) bool { return record.NodeID == config.NodeID }) {
		r.closeSession(current)
		r.answerWaiters(current, wire.ColumnStatus_COLUMN_STATUS_UNKNOWN_ROUND)
		return
	}
	current.header = header
	for _, column := range job.columns {
		current.addChunk(column.Slice(config.GetStripeRows(current.stripe, header.RowCount())))
	}
	r.gatherStripe(current)
}

func (s *session) addChunk(chunk commitment.VerifiedChunk) {
	s.chunks[chunk.Chunk().Column] = chunk
	s.held.Add(chunk.Chunk().Column)
}

// gatherStripe downloads only as many chunks as the session lacks of 64.
func (r *Rebuilder) gatherStripe(current *session) {
	if current.held.Len() >= round.DataColumnCount {
		r.rebuildSession(current)
		return
	}
	priority := download.PriorityPrompt
	// An earlier round, such as a withheld one, must leave the downlink to the newest.
	if current.id.Number >= r.context.NewestRound {
		priority = download.PriorityUrgent
	}
	r.downloader.Start(&download.Fetch{
		Header: current.header, Columns: round.AllColumns().Subtract(current.held), Priority: priority,
		Rows:           r.context.Config.GetStripeRows(current.stripe, current.header.RowCount()),
		MaxColumnCount: round.DataColumnCount - current.held.Len(),
		OnColumn:       func(_ int, chunks []commitment.VerifiedChunk) { current.addChunk(chunks[0]) },
		OnFinished:     func() { r.rebuildSession(current) },
	})
}

func (r *Rebuilder) rebuildSession(current *session) {
	missing := round.AllColumns().Subtract(current.held)
	if missing.IsEmpty() || current.held.Len() < round.DataColumnCount || current.isInvalid {
		r.finishSession(current)
		return
	}
	job := &core.RebuildJob{Header: current.header, Missing: missing}
	for column := range current.held.All() {
		job.Known = append(job.Known, current.chunks[column])
	}
	r.context.StartJob(job, func() {
		r.status.RebuiltStripeCount++
		current.isInvalid = job.Err != nil
		for _, chunk := range job.Rebuilt {
			current.addChunk(chunk)
		}
		r.finishSession(current)
	})
}

func (r *Rebuilder) finishSession(current *session) {
	current.expiry = r.context.After(sessionIntervals*r.context.Config.Interval, func() { r.closeSession(current) })
	status := wire.ColumnStatus_COLUMN_STATUS_BACKFILLING
	if current.held == round.AllColumns() {
		status = wire.ColumnStatus_COLUMN_STATUS_SERVED
	}
	r.answerWaiters(current, status)
}

func (*Rebuilder) answerWaiters(current *session, status wire.ColumnStatus) {
	waiters := current.waiters
	current.waiters = nil
	for _, requester := range waiters {
		if status == wire.ColumnStatus_COLUMN_STATUS_SERVED {
			current.replyCounts[requester.peer]++
		}
		requester.onFinished(current, status)
	}
}
