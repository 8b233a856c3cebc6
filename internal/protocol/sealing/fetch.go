package sealing

import (
	"container/list"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/retention"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// minPollPeriod keeps seal requests within a peer's rate limit.
	minPollPeriod = 100 * time.Millisecond
	// pushTimeout is how long a recent round waits for a pushed seal, and the first backoff.
	pushTimeout = 250 * time.Millisecond
	// An unsampled round returns to the backlog after prefetchPollCount requests and a verdict timeout.
	prefetchPollCount = 3
	// A seal passes about overloadDelayRatio queues: those of the attestations' two hops, and of its own.
	overloadDelayRatio = 4
	// A member with a hub asks the publisher in one of publisherTurnCount turns. All members share that one node.
	publisherTurnCount = 4
)

// missingSeal is a round that may be stored without its seal. Each poll checks the store first.
type missingSeal struct {
	id      round.ID
	purpose purpose
	// renewedAt is when an event last named the round.
	addedAt, renewedAt time.Duration
	// pollCount counts the polls of the round, and requestCount those that found a peer to ask.
	pollCount, requestCount int
	// askedAt is the time of the last such request.
	askedAt time.Duration
	// broadcastCount is the number of requests to all peers since the round was superseded.
	broadcastCount int
	// requestedAt is when this publisher last requested the round's attestations. It is 0
	// before that, and while the round only waits for more durability.
	requestedAt time.Duration
	element     *list.Element
}

// missingSeals holds the rounds whose seals this node asks its peers for.
type missingSeals struct {
	byID map[round.ID]*missingSeal
	// counts holds the number of entries by purpose.
	counts [purposeCount]int
	// queue holds each round.ID: new ones first, then the least recently polled.
	queue *list.List
	// timer starts the next poll at dueAt.
	timer                    *core.Timer
	dueAt, polledAt, backoff time.Duration
	isPolling                bool
	// lastAdded is the round of the last call of addMissingSeal, and previousAdded the last other one.
	lastAdded, previousAdded round.ID
}

func newMissingSeals() missingSeals {
	return missingSeals{byID: map[round.ID]*missingSeal{}, queue: list.New()}
}

func (m *missingSeals) removeRound(id round.ID) {
	if entry := m.byID[id]; entry != nil {
		m.queue.Remove(entry.element)
		m.counts[entry.purpose]--
		delete(m.byID, id)
	}
	if len(m.byID) == 0 {
		m.timer.Stop()
	}
}

// mayBeAcceptedElsewhere reports whether a seal would make the missing columns of a superseded variant count.
// A publisher of 81e0f60 seals without a quorum, so a few members may have one.
func mayBeAcceptedElsewhere(variant store.Variant) bool {
	return variant.IsSuperseded && variant.RowCount > 0 && !variant.IsSettled()
}

// scanRounds inspects the stored rounds in scanned, and seeks the seals of the new ones. Backfill obtains the others.
func (s *Service) scanRounds(scanned store.Range, inspect func(store.Round), onFinished func()) {
	firstNewRound := s.context.GetFirstNewRound()
	s.context.ScanRangeThen(scanned, func(stored store.Round) {
		if inspect(stored); stored.Number >= firstNewRound {
			s.prefetchStoredSeals(stored, purposeBackfill)
		}
	}, onFinished)
}

func (s *Service) inspectStoredRound(stored store.Round) {
	for _, variant := range stored.Variants {
		if !variant.SampledAt.IsZero() && !variant.IsSealed || mayBeAcceptedElsewhere(variant) {
			s.awaitSeal(round.ID{Number: stored.Number, Hash: variant.Hash})
		}
	}
}

// inspectChangedRound also seeks the seal of an accepted round, which members that catch up need.
func (s *Service) inspectChangedRound(stored store.Round) {
	s.inspectStoredRound(stored)
	for _, variant := range stored.Variants {
		if variant.IsAccepted && variant.HasTerm && !variant.IsSealed && !variant.IsSuperseded {
			s.awaitSeal(round.ID{Number: stored.Number, Hash: variant.Hash})
		}
	}
}

// awaitSeal puts a round into the next poll.
func (s *Service) awaitSeal(id round.ID) { s.addMissingSeal(id, purposeVerdict) }

// SeekSupersededSeal asks all peers for the seal of a superseded round, even if an earlier search has done so.
func (s *Service) SeekSupersededSeal(id round.ID) {
	s.awaitSeal(id)
	s.missing.byID[id].broadcastCount = 0
}

func (s *Service) addMissingSeal(id round.ID, sought purpose) {
	m, now := &s.missing, s.context.Now
	if m.byID[id] == nil {
		m.byID[id] = &missingSeal{id: id, addedAt: now, element: m.queue.PushFront(id)}
	} else {
		m.counts[m.byID[id].purpose]--
	}
	m.counts[sought]++
	m.byID[id].renewedAt, m.byID[id].purpose = now, sought
	m.queue.MoveToFront(m.byID[id].element)
	if m.lastAdded != id {
		m.lastAdded, m.previousAdded = id, m.lastAdded
	}
	switch c := s.findCollection(id); {
	case m.byID[m.previousAdded] != nil: // Seals are late or absent, so more polls would only add load.
		s.schedulePoll(m.backoff)
	case c != nil && c.seal == nil:
		s.resetBackoff(pushTimeout + s.getOverloadDelay())
	default:
		s.resetBackoff(0)
	}
}

// getOverloadDelay returns what a poll or a request waits longer because this node or its peers are overloaded. It is 0 otherwise.
func (s *Service) getOverloadDelay() time.Duration {
	return overloadDelayRatio * s.context.Peers.GetQueueingDelay()
}

// resetBackoff also schedules a poll within delay.
func (s *Service) resetBackoff(delay time.Duration) {
	s.missing.backoff = pushTimeout
	s.schedulePoll(delay)
}

func (s *Service) schedulePoll(delay time.Duration) {
	m := &s.missing
	if dueAt := max(s.context.Now+delay, m.polledAt+minPollPeriod); !m.timer.IsPending() || dueAt < m.dueAt {
		m.timer.Stop()
		m.timer, m.dueAt = s.context.After(dueAt-s.context.Now, s.startPoll), dueAt
	}
}

// increaseBackoff returns the next delay between two polls, or two attestation requests.
func (s *Service) increaseBackoff(backoff time.Duration) time.Duration {
	return min(2*max(backoff, pushTimeout), s.context.Config.GetVerdictTimeout()/4)
}

// startPoll reads the state of the first rounds of the queue, and requests the seals that they lack.
func (s *Service) startPoll() {
	m := &s.missing
	if len(m.byID) == 0 {
		return
	}
	m.polledAt = s.context.Now
	s.schedulePoll(m.backoff + s.getOverloadDelay())
	if m.isPolling {
		return
	}
	job := &stateJob{ids: make([]round.ID, min(len(m.byID), wire.MaxSealCount))}
	for index := range job.ids {
		job.ids[index], _ = m.queue.Front().Value.(round.ID)
		m.queue.MoveToBack(m.queue.Front())
	}
	m.isPolling, m.backoff = true, s.increaseBackoff(m.backoff)
	s.context.StartJob(job, func() {
		m.isPolling = false
		countBefore := len(m.byID)
		s.requestSeals(s.selectUnsealed(job))
		if len(m.byID) < countBefore && len(m.byID) > len(job.ids) {
			s.resetBackoff(0)
		}
		s.refillFromBacklog()
	})
}

// stateJob reads the stored variant of each round, or nil if it is missing, equivocated or from before seals.
type stateJob struct {
	ids      []round.ID
	variants []*store.Variant
	// isBeforeSeals is set for each round whose term has none.
	isBeforeSeals []bool
}

func (*stateJob) GetQueue() core.Queue { return core.QueueRead }

func (j *stateJob) Run(resources core.Resources) {
	j.variants, j.isBeforeSeals = make([]*store.Variant, len(j.ids)), make([]bool, len(j.ids))
	for index, id := range j.ids {
		if header, err := resources.Store.ReadHeader(id); err == nil && !header.Term.IsSealing() {
			j.isBeforeSeals[index] = true
			continue
		}
		if stored, variant, isFound := store.FindVariant(resources.Store, id); isFound && !stored.IsEquivocated() {
			j.variants[index] = &variant
		}
	}
}

// selectUnsealed removes the rounds of job that need no seal, and returns those to request.
func (s *Service) selectUnsealed(job *stateJob) (unsealed []*missingSeal) {
	var known []seal.Seal
	broadcast, admission := &wire.SealRequest{}, retention.GetAdmission(s.context)
	for index, id := range job.ids {
		entry, variant := s.missing.byID[id], job.variants[index]
		if entry == nil {
			continue
		}
		isStale := s.context.Now-entry.renewedAt > s.context.Config.GetVerdictTimeout()
		switch c := s.findCollection(id); {
		case job.isBeforeSeals[index]:
			s.missing.removeRound(id)
		case variant == nil && c != nil && c.isOwn && c.isWriteFailed:
			unsealed = append(unsealed, entry)
		case variant == nil && !isStale: // The listing may have failed.
		case variant != nil && isStale && mayBeAcceptedElsewhere(*variant) && entry.broadcastCount < prefetchPollCount:
			broadcast.AddRound(id)
		case variant == nil || variant.IsSealed:
			s.missing.removeRound(id)
		case variant.SampledAt.IsZero() && !variant.IsAccepted && isStale && (variant.IsSuperseded || entry.requestCount >= prefetchPollCount):
			if s.missing.removeRound(id); !variant.IsSuperseded {
				s.retryLater(id.Number)
			}
		case s.findSeal(id) != nil:
			known = append(known, *s.findSeal(id))
		case variant.IsSuperseded: // A later term may still continue from it.
			entry.pollCount, entry.requestCount = 0, 0
		case !admission.AllowsSeal(id.Number) && entry.requestCount >= prefetchPollCount && !variant.SampledAt.IsZero() &&
			s.context.Now-entry.askedAt < retryIntervalCount*s.context.Config.Interval: // Only a peer that was down can still have its seal.
		default:
			unsealed = append(unsealed, entry)
		}
	}
	s.table.AddSeals(known)
	s.broadcastRequest(broadcast)
	return unsealed
}

// broadcastRequest leaves out the publishers, because a request starts their own search, and two would ask each other forever.
func (s *Service) broadcastRequest(request *wire.SealRequest) {
	ids, isSent := request.ListRounds(), false
	for _, peer := range s.context.Peers.List() {
		if len(ids) > 0 && s.isResponsive(peer) && !peer.Record.IsPublisher {
			s.context.Send(peer.ID, request)
			isSent = true
		}
	}
	if isSent {
		for _, id := range ids {
			s.missing.byID[id].broadcastCount++
		}
	}
}

// requestSeals asks one peer: a hub first, and in turn any member and the publisher or another hub.
func (s *Service) requestSeals(entries []*missingSeal) {
	if len(entries) == 0 {
		return
	}
	peers := s.context.Peers.List()
	sources := [][]*core.Peer{s.overlay.ListFullCustody(), peers, {s.overlay.GetPublisher()}}
	isLastTurn := entries[0].pollCount/len(sources)%publisherTurnCount == publisherTurnCount-1
	if !isLastTurn && !s.isFullCustody() && slices.ContainsFunc(sources[0], s.isResponsive) {
		sources[2] = sources[0]
	}
	c := s.findCollection(entries[0].id)
	peer := s.choosePeer(sources[entries[0].pollCount%len(sources)], func(peer *core.Peer) bool {
		return c == nil || !slices.Contains(c.parents, peer) || peer.Record.IsPublisher
	})
	if peer == nil {
		peer = s.choosePeer(peers, nil)
	}
	request := &wire.SealRequest{}
	for _, entry := range entries {
		entry.pollCount++
		request.AddRound(entry.id)
	}
	if peer == nil {
		return
	}
	s.context.Send(peer.ID, request)
	for _, entry := range entries {
		entry.requestCount, entry.askedAt = entry.requestCount+1, s.context.Now
		s.resendAttestation(entry.id, peer)
	}
}
