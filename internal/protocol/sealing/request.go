package sealing

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/retention"
)

const (
	// A round is overdue after requestDelay without a seal. Its attestations are requested
	// once none has arrived for progressTimeout.
	requestDelay    = time.Second
	progressTimeout = 500 * time.Millisecond
	// A request names at most as many rounds as cause about requestAttestationCount attestations, or minRequestRounds if those are more.
	requestAttestationCount = 16384
	minRequestRounds        = 4
	// Within that bound, it names roundsPerSuccess rounds for each that has got its attestations since the
	// last request, and at least probeRoundCount. Requests that yield no seals thus stay cheap.
	roundsPerSuccess, probeRoundCount = 4, 2
)

// requestState paces a publisher's attestation requests.
type requestState struct {
	// The last request was sent at sentAt, and the next is due at dueAt.
	sentAt, dueAt time.Duration
	// backoff grows with each request. It ends when one is wholly sealed, or no round is overdue.
	backoff time.Duration
	// unsealed holds the rounds of the last request that are not yet sealed.
	unsealed []round.ID
	// sealCount counts the seals of any rounds since that request.
	sealCount int
}

// handleSealed hastens the next request if the last one has yielded the seal of round id.
func (s *sealer) handleSealed(id round.ID) {
	r := &s.requests
	r.sealCount++
	if index := slices.Index(r.unsealed, id); index >= 0 {
		if r.unsealed = slices.Delete(r.unsealed, index, index+1); len(r.unsealed) == 0 {
			r.backoff = 0
		}
		// The other rounds may need about as long as this one.
		r.dueAt = min(r.dueAt, s.context.Now+min(1, time.Duration(len(r.unsealed)))*(s.context.Now-r.sentAt))
	}
}

// isRequestDue is false while the answers to the last request still arrive, for up to a verdict timeout.
func (s *sealer) isRequestDue() bool {
	r, now := &s.requests, s.context.Now
	return now >= r.dueAt && (now-r.sentAt >= s.context.Config.GetVerdictTimeout() ||
		!slices.ContainsFunc(r.unsealed, func(id round.ID) bool { return s.isProgressing(s.findCollection(id)) }))
}

// countSuccesses returns how many rounds have got a seal since the last request, or only wait for more durability.
func (s *sealer) countSuccesses() int {
	count := s.requests.sealCount
	for _, id := range s.requests.unsealed {
		if entry := s.missing.byID[id]; entry != nil && entry.requestedAt == 0 {
			count++
		}
	}
	return count
}

// listOverdue returns the rounds whose seals have been missing for delay and that a poll
// did not supply, the highest first.
func (s *Service) listOverdue(delay time.Duration) (overdue []*missingSeal) {
	for _, entry := range s.missing.byID {
		if entry.pollCount > 0 && s.context.Now-entry.addedAt >= delay && s.findSeal(entry.id) == nil {
			overdue = append(overdue, entry)
		}
	}
	slices.SortFunc(overdue, func(a, b *missingSeal) int {
		return cmp.Or(cmp.Compare(b.id.Number, a.id.Number), bytes.Compare(a.id.Hash[:], b.id.Hash[:]))
	})
	return overdue
}

// requestAttestations floods a request for the highest overdue round, and for those of the
// others that were requested least recently. It omits those in closed gaps, which can get no seal.
func (s *sealer) requestAttestations() {
	context, r, admission := s.context, &s.requests, retention.GetAdmission(s.context)
	overdue := slices.DeleteFunc(s.listOverdue(max(requestDelay, context.SamplingTime)), func(entry *missingSeal) bool {
		return !admission.AllowsSeal(entry.id.Number)
	})
	if len(overdue) == 0 {
		r.backoff = 0
	}
	overdue = slices.DeleteFunc(overdue, func(entry *missingSeal) bool {
		return s.isProgressing(s.findCollection(entry.id)) || s.isSeeding(entry.id)
	})
	if len(overdue) == 0 {
		return
	}
	slices.SortStableFunc(overdue[1:], func(a, b *missingSeal) int { return cmp.Compare(a.requestedAt, b.requestedAt) })
	request := seal.Request{Nonce: context.Random.Uint64(), ChainHeight: context.GetChainHeight()}
	roundCount := min(max(probeRoundCount, roundsPerSuccess*s.countSuccesses()), s.getRequestRoundCount(minRequestRounds))
	for _, entry := range overdue[:min(len(overdue), roundCount)] {
		entry.requestedAt, request.Rounds = context.Now, append(request.Rounds, entry.id)
	}
	backoff := s.increaseBackoff(r.backoff)
	*r = requestState{
		sentAt: context.Now, dueAt: context.Now + max(backoff+s.getOverloadDelay(), context.SamplingTime/2), backoff: backoff, unsealed: slices.Clone(request.Rounds),
	}
	s.floodRequest(request)
}

// getRequestRoundCount returns how many rounds a request may name, which is at least minCount.
func (s *sealer) getRequestRoundCount(minCount int) int {
	return min(max(minCount, requestAttestationCount/max(1, len(s.context.Directory.ListRecords()))), seal.MaxRequestRounds)
}

// floodRequest leaves out the members that are connected only by chance, as thousands are after a restart.
// They get the request as they get headers, so that relays batch their answers.
func (s *sealer) floodRequest(request seal.Request) {
	context := s.context
	encoded := request.Sign(context.Config.Parameters, context.Config.PublisherPrivateKey)
	message := &wire.AttestationRequest{Request: encoded}
	isSubscriber := map[*core.Peer]bool{}
	for _, subscriber := range s.overlay.ListSubscribers() {
		isSubscriber[subscriber.Peer] = true
	}
	for _, peer := range context.Peers.List() {
		if s.isUsable(peer) && (isSubscriber[peer] || peer.Record.IsFullCustody() || s.quorum == nil || s.quorum.committee.HasSeat(peer.ID)) {
			context.Send(peer.ID, message)
		}
	}
	s.answerRequest(nil, request)
	if s.quorum != nil {
		s.quorum.renewReceipts()
	}
}
