package receipts

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// A publisher that equivocates can fill a custodian's limit on variants before the one that a member accepts arrives.
// That member therefore spreads its evidence, with which every store takes the header.

const (
	// maxProvenCount bounds each list of provenVariants.
	maxProvenCount = 64
	// A node sends new evidence to provenFanout members.
	provenFanout = 6
	// It repeats some evidence to one member after a pause that doubles up to maxRepeatIntervals.
	maxRepeatIntervals = 64
)

type provenVariant struct {
	header *round.Header
	// set or certificate is nil.
	set         *wire.ReceiptSet
	certificate []byte
}

type provenVariants struct {
	// accepted holds the last rounds that this node has accepted, and equivocated those that it spreads.
	accepted, equivocated []provenVariant
	// isChecking holds the members, connected or not, whose message is being verified or stored.
	isChecking  map[identity.NodeID]bool
	repeatTimer *core.Timer
}

func (s *Service) isSpreading(id round.ID) bool {
	return slices.ContainsFunc(s.proven.equivocated, func(listed provenVariant) bool { return listed.header.ID == id })
}

func (s *Service) rememberEvidence(accepted *round.Header) {
	switch e := s.findExchange(accepted.ID); {
	case e == nil:
	case e.set != nil:
		s.proven.accepted = core.AppendBounded(s.proven.accepted, maxProvenCount, provenVariant{header: accepted, set: e.set})
	case e.certificate != nil:
		s.proven.accepted = core.AppendBounded(s.proven.accepted, maxProvenCount, provenVariant{header: accepted, certificate: e.certificate})
	}
}

// spreadAcceptedVariants spreads the evidence for the accepted headers of an equivocated round number.
func (s *Service) spreadAcceptedVariants(number round.Number) {
	for _, accepted := range s.proven.accepted {
		if accepted.header.Number == number {
			s.spreadVariant(accepted)
		}
	}
}

func (s *Service) spreadVariant(variant provenVariant) {
	if !s.isSpreading(variant.header.ID) {
		s.proven.equivocated = core.AppendBounded(s.proven.equivocated, maxProvenCount, variant)
		s.sendVariant(variant, provenFanout)
		s.scheduleRepeat(s.context.Config.Interval)
	}
}

// scheduleRepeat serves the members that were down or cut off, until the rounds are pruned.
func (s *Service) scheduleRepeat(pause time.Duration) {
	s.proven.repeatTimer.Stop()
	s.proven.repeatTimer = s.context.After(pause, func() {
		if listed := s.proven.equivocated; len(listed) > 0 {
			s.sendVariant(listed[s.context.Random.IntN(len(listed))], 1)
			s.scheduleRepeat(min(2*pause, maxRepeatIntervals*s.context.Config.Interval))
		}
	})
}

func (s *Service) sendVariant(variant provenVariant, memberCount int) {
	message := &wire.ProvenHeader{Set: variant.set, Certificate: variant.certificate}
	if variant.set != nil {
		message.Header = variant.header.Encode()
	}
	peers := s.context.Peers.List()
	for _, index := range s.context.Random.Perm(len(peers)) {
		if peer := peers[index]; memberCount > 0 && peer.Record != nil && !peer.IsSuspect {
			memberCount--
			s.scheduler.Enqueue(&upload.Item{Peer: peer.ID, Class: upload.ClassBulk, Message: message})
		}
	}
}

func (s *Service) handleProvenHeader(peer *core.Peer, message *wire.ProvenHeader) {
	if s.proven.isChecking[peer.ID] || message.Set != nil && s.isSpreading(getRoundID(message.Set)) {
		return
	}
	s.proven.isChecking[peer.ID] = true
	s.verifyVariant(peer, message, func(header *round.Header) {
		if header == nil || s.isSpreading(header.ID) {
			delete(s.proven.isChecking, peer.ID)
			return
		}
		s.storeVariant(provenVariant{header: header, set: message.Set, certificate: message.Certificate}, func() { delete(s.proven.isChecking, peer.ID) })
	})
}

// verifyVariant calls onFinished with the header of message, or with nil unless a trusted committee has stored it.
func (s *Service) verifyVariant(peer *core.Peer, message *wire.ProvenHeader, onFinished func(*round.Header)) {
	if message.Set == nil {
		job := &certificateJob{config: s.context.Config, encoded: message.Certificate}
		s.context.StartJob(job, func() {
			if job.err != nil {
				s.context.RejectInput(peer.ID, job.err)
			} else if s.isCommitteeOf(job.verified.Header) {
				onFinished(job.verified.Header)
				return
			}
			onFinished(nil)
		})
		return
	}
	header, err := s.context.Config.VerifyLiveHeader(message.Header)
	if err != nil {
		s.context.RejectInput(peer.ID, err)
	}
	parts := s.listQuorum(message.Set)
	if err != nil || parts == nil {
		onFinished(nil)
		return
	}
	s.verifyParts(header.ID, parts, func(isValid bool) {
		if !isValid || getRoundID(message.Set) != header.ID {
			s.context.Peers.Ban(peer.ID, "receipt set of a proven header is invalid")
			header = nil
		}
		onFinished(header)
	})
}

// storeVariant passes variant on only if the store shows an equivocation, so that no member can flood the evidence of other rounds.
func (s *Service) storeVariant(variant provenVariant, onFinished func()) {
	batch := s.context.NewHeaderBatch(variant.header)
	batch.HasReceipts = true
	var stored []store.Round
	s.context.RunFunction(core.QueueBackground, func(resources core.Resources) {
		stored, _ = resources.Store.ListRounds(variant.header.Number, variant.header.Number) // The evidence is repeated.
	}, func() {
		// A store with fewer variants takes the header from the evidence of the equivocation.
		if len(stored) == 0 || !stored[0].IsEquivocated() {
			onFinished()
			return
		}
		s.context.Commit(core.QueueBackground, []store.Batch{batch}, func(err error) {
			if onFinished(); err == nil {
				s.spreadVariant(variant)
			}
		})
	})
}
