package rebuild

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// maxStripeCount bounds the stripes in memory. Twice as many may start in an
	// interval, which bounds the download and CPU time that other members can cause.
	maxStripeCount = 4
	// stripeIntervals is how long a stripe is kept after the last request for it.
	stripeIntervals = 3
	// maxWaiters bounds the requests that wait for one stripe, and maxRepliesPerColumn
	// how often a member gets each of its columns of it.
	maxWaiters          = 1024
	maxRepliesPerColumn = 4
)

// stripe is gathered and rebuilt for other members, and kept for later requests.
type stripe struct {
	id    round.ID
	index int
	// gathering is nil until the header is read.
	gathering   *fetch.Request
	waiters     []waiter
	replyCounts map[identity.NodeID]int
	// cooldown is pending while a failed gathering is too recent to repeat.
	expiry, cooldown *core.Timer
}

type waiter struct {
	peer    identity.NodeID
	request *wire.StripeRequest
}

// Server is the component that answers each StripeRequest.
type Server struct {
	context   *core.Context
	scheduler *upload.Scheduler
	engine    *fetch.Engine
	stripes   []*stripe
	// startCount is the number of stripes started within the last interval.
	startCount int
}

// NewServer returns a server without stripes.
func NewServer(context *core.Context, scheduler *upload.Scheduler, engine *fetch.Engine) *Server {
	return &Server{context: context, scheduler: scheduler, engine: engine}
}

// HandleEvent implements core.Component. Only members can make a node work, and only
// for their own columns.
func (s *Server) HandleEvent(event core.Event) {
	if _, isActivation := event.(core.RoundActivated); isActivation {
		for _, current := range s.stripes {
			current.gathering.SetPriority(s.getPriority(current))
		}
	}
	received, _ := event.(core.MessageReceived)
	request, isRequest := received.Message.(*wire.StripeRequest)
	if !isRequest || s.context.Directory.GetRecord(received.Peer) == nil {
		return
	}
	requester, custody := waiter{received.Peer, request}, s.context.Directory.GetRecord(received.Peer).GetColumns(request.Round)
	columns := round.DecodeColumnSet(request.Columns)
	if !custody.Contains(columns) {
		s.sendReply(requester, nil, wire.ColumnStatus_COLUMN_STATUS_NOT_CUSTODIED)
		return
	}
	current := s.openStripe(round.ID{Number: request.Round, Hash: round.Hash(request.HeaderHash)}, int(request.Stripe))
	if current == nil || len(current.waiters) >= maxWaiters || current.replyCounts[requester.peer] >= maxRepliesPerColumn*custody.Len() {
		s.sendReply(requester, nil, wire.ColumnStatus_COLUMN_STATUS_THROTTLED)
		return
	}
	current.replyCounts[requester.peer] += columns.Len()
	current.waiters = append(current.waiters, requester)
	current.expiry.Stop()
	current.expiry = s.context.After(stripeIntervals*s.context.Config.GetVerdictTimeout(), func() { s.closeStripe(current) })
	s.resumeGathering(current)
}

// openStripe returns a stripe, or nil if a limit forbids a new one.
func (s *Server) openStripe(id round.ID, index int) *stripe {
	if position := slices.IndexFunc(s.stripes, func(open *stripe) bool { return open.id == id && open.index == index }); position >= 0 {
		return s.stripes[position]
	}
	if len(s.stripes) >= 2*maxStripeCount {
		return nil
	}
	opened := &stripe{id: id, index: index, replyCounts: map[identity.NodeID]int{}}
	s.stripes = append(s.stripes, opened)
	var header *round.Header // It stays nil if it is not stored or not readable.
	s.context.RunFunction(core.QueueRead, func(resources core.Resources) { header, _ = resources.Store.ReadHeader(id) }, func() { s.startGathering(opened, header) })
	return opened
}

// tryAdmitStripe counts a stripe whose header is stored toward the limits, and closes an idle one if necessary.
func (s *Server) tryAdmitStripe() bool {
	started := slices.DeleteFunc(slices.Clone(s.stripes), func(open *stripe) bool { return open.gathering == nil })
	idle := slices.IndexFunc(started, func(open *stripe) bool { return len(open.waiters) == 0 })
	if s.startCount >= 2*maxStripeCount || len(started) >= maxStripeCount && idle < 0 {
		return false
	}
	if len(started) >= maxStripeCount {
		s.closeStripe(started[idle])
	}
	s.startCount++
	s.context.After(s.context.Config.Interval, func() { s.startCount-- })
	return true
}

func (s *Server) closeStripe(closed *stripe) {
	closed.expiry.Stop()
	closed.cooldown.Stop()
	closed.gathering.Cancel()
	s.answerWaiters(closed, wire.ColumnStatus_COLUMN_STATUS_THROTTLED)
	s.stripes = slices.DeleteFunc(s.stripes, func(other *stripe) bool { return other == closed })
}

func (s *Server) startGathering(current *stripe, header *round.Header) {
	config := s.context.Config
	if header == nil || current.index >= config.CountStripes(header.RowCount()) || !slices.Contains(s.stripes, current) ||
		!s.tryAdmitStripe() {
		s.closeStripe(current)
		return
	}
	review := func() { s.reviewStripe(current) }
	current.gathering = &fetch.Request{
		Header: header, Columns: round.AllColumns(), Rows: config.GetStripeRows(current.index, header.RowCount()),
		Priority: s.getPriority(current), Mode: fetch.ModeRebuild, OnUnsourced: review, OnFinished: review,
	}
	s.engine.Start(current.gathering)
}

// getPriority falls with the round's age. A withheld or lost round is gathered again and again,
// and must leave the downlink first to the newest round, and then to the node's own backfill.
func (s *Server) getPriority(current *stripe) fetch.Priority {
	age, timeout := s.context.Now-s.context.NewestRoundSeenAt, s.context.Config.GetVerdictTimeout()
	ownBytes := (s.context.GetCustodyColumns(current.id.Number).Len() + sampling.SampleCount) * s.context.Config.GetChunkBytes(s.context.Config.MaxRows)
	isLinkFree := s.context.IsBetweenRounds() || s.context.HasRoundLasted(2*upload.GetTransferTime(ownBytes, s.context.Link.GetDownlink()))
	switch height := s.context.GetChainHeight(); {
	case current.id.Number >= height && age < timeout/3 && isLinkFree && !s.context.IsSelfConstrained():
		return fetch.PriorityUrgent
	case current.id.Number+1 >= height && age < 2*timeout:
		return fetch.PriorityRepair
	default:
		return fetch.PriorityBackground
	}
}

func (s *Server) resumeGathering(current *stripe) {
	if current.gathering == nil || len(current.waiters) == 0 || current.cooldown.IsPending() && !current.gathering.IsComplete() {
		return
	}
	if current.hasFailed() {
		current.gathering.Priority = s.getPriority(current)
		current.gathering.Retry(round.AllColumns())
	}
	s.reviewStripe(current)
}

// hasFailed reports whether 64 valid chunks are out of reach.
func (t *stripe) hasFailed() bool {
	return !t.gathering.IsRunning() || t.gathering.Unsourced.Len() > round.ColumnCount-round.DataColumnCount
}

func (s *Server) reviewStripe(current *stripe) {
	switch {
	case current.gathering.IsComplete():
		s.answerWaiters(current, wire.ColumnStatus_COLUMN_STATUS_SERVED)
	case current.hasFailed() && !current.cooldown.IsPending():
		s.answerWaiters(current, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING)
		current.cooldown = s.context.After(minWorkTime/2, func() { s.resumeGathering(current) })
	}
}

func (s *Server) answerWaiters(current *stripe, status wire.ColumnStatus) {
	for _, requester := range current.waiters {
		s.sendReply(requester, current.gathering, status)
	}
	current.waiters = nil
	if status != wire.ColumnStatus_COLUMN_STATUS_SERVED {
		clear(current.replyCounts)
	}
}

// sendReply reads gathered only if status is served.
func (s *Server) sendReply(requester waiter, gathered *fetch.Request, status wire.ColumnStatus) {
	peer, request := requester.peer, requester.request
	for column := range round.DecodeColumnSet(request.Columns).All() {
		result := &wire.ColumnResult{RequestId: request.RequestId, Round: request.Round, Column: uint32(column), Status: status}
		if status != wire.ColumnStatus_COLUMN_STATUS_SERVED {
			s.context.Send(peer, result)
			continue
		}
		s.scheduler.Enqueue(&upload.Item{Peer: peer, Class: upload.ClassRebuild, Chunk: gathered.Chunks[column][0], RequestID: request.RequestId})
		s.scheduler.Enqueue(&upload.Item{Peer: peer, Class: upload.ClassRebuild, Message: result})
	}
}
