package receipts

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// The newest recentRoundCount rounds get receipts without a request.
	recentRoundCount = 8
	// maxExchangeCount has room for those and for the rounds that are searched at one time.
	maxExchangeCount = recentRoundCount + 4*maxAttemptCount
)

// Membership is what the package needs of the discovery component.
type Membership interface {
	GetRegistry() *membership.Registry
	IsDirectoryBehind() bool
}

// Verified is a notice that Service.HasEvidence has become true for Round.
type Verified struct {
	core.EventMarker
	Round round.ID
}

// Service is the receipts component.
type Service struct {
	// HasGrantedSeat, if not nil, reports whether this node is a voter of the last term that it granted.
	HasGrantedSeat func() bool
	// RequestProof is certification.ProofRetainer.RequestNewerProof.
	RequestProof func(preferred identity.NodeID)

	context    *core.Context
	scheduler  *upload.Scheduler
	membership Membership
	// exchanges is ordered by last use.
	exchanges []*exchange
	// isVerified holds the rounds whose evidence was verified, until they are accepted or pruned.
	isVerified map[round.ID]bool
	searches   searchQueue
	// acceptedRound is the highest round that was accepted since the start.
	acceptedRound round.Number
	// hasUnsentReply holds the connected non-members whose set waits for the uplink.
	hasUnsentReply map[identity.NodeID]bool
	// readCounts holds, on a publisher or a hub, the unfinished jobs for the requests of each member, connected or not.
	readCounts map[identity.NodeID]int
	// relayTimes holds, on a hub, when it last asked the publisher for sets that its members await.
	relayTimes []time.Duration
	// signingCount counts the running jobs for requested storage receipts.
	signingCount int
	proven       provenVariants
}

// exchange is what a node knows about the receipt set of a recent, searched or requested round.
type exchange struct {
	id round.ID
	// header is nil unless the round is recent.
	header *round.Header
	// set is nil until the node has verified or formed it.
	set *wire.ReceiptSet
	// certificate is the verified certificate, if that has arrived while set was nil.
	certificate []byte
	// paths holds the first peers that pushed the header. The first askedPathCount were asked for the set.
	paths          []*core.Peer
	askedPathCount int
	// pathTerm is the later term whose paths have replaced those of the round's own, or zero.
	pathTerm round.Term
	// lateTimer is pending from the seal until the other paths are asked.
	lateTimer *core.Timer
	// isAsked holds the peers whose set is expected. Any other is ignored, which bounds the signature checks.
	isAsked map[identity.NodeID]bool
	// unverified holds the received sets. The first is being verified.
	unverified []receivedSet
	// requesters get the set once it is known.
	requesters []*core.Peer
	// isOnPath holds, on a publisher, the requesters that asked because it sent them the header.
	isOnPath map[identity.NodeID]bool
	// replies holds the last reply to each member.
	replies map[identity.NodeID]*reply
	// hasSigned is set once this voter has sent its receipt unasked.
	hasSigned bool
	collected collectedReceipts
}

// NewService returns the component.
func NewService(context *core.Context, scheduler *upload.Scheduler, membership Membership) *Service {
	return &Service{
		context: context, scheduler: scheduler, membership: membership,
		isVerified: map[round.ID]bool{}, searches: newSearchQueue(),
		hasUnsentReply: map[identity.NodeID]bool{}, readCounts: map[identity.NodeID]int{},
		proven: provenVariants{isChecking: map[identity.NodeID]bool{}},
	}
}

// HasEvidence reports whether the verdict of header needs no further receipts. isCertified is set if
// the store has its certificate. The evidence is against the holders of the publisher key, so those need none.
func (s *Service) HasEvidence(header *round.Header, isCertified bool) bool {
	return header.RowCount() == 0 || s.context.Config.IsPublisher || s.isVerified[header.ID] ||
		isCertified && s.isCommitteeOf(header) || s.hasTooFewVoterColumns()
}

// RemoveRoundsBelow forgets the rounds with a lower number than floor.
func (s *Service) RemoveRoundsBelow(floor round.Number) {
	maps.DeleteFunc(s.isVerified, func(id round.ID, _ bool) bool { return id.Number < floor })
	s.proven.equivocated = slices.DeleteFunc(s.proven.equivocated, func(listed provenVariant) bool { return listed.header.Number < floor })
	for id := range s.searches.byRound {
		if id.Number < floor {
			s.removeSearch(id)
		}
	}
}

// HandleEvent implements core.Component.
func (s *Service) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.MessageReceived:
		s.handleMessage(event)
	case core.PeerDisconnected:
		s.searches.removeRequests(event.Peer)
		delete(s.hasUnsentReply, event.Peer)
	case core.HeaderVerified:
		s.observeHeader(event.Header)
	case core.RoundReleased:
		s.observeHeader(event.Header)
		s.collectInherited(event.Header)
	case core.BatchCommitted:
		s.offerReceipt(event.Batch)
		s.observeCertificate(event.Batch)
	case core.RoundAccepted:
		s.acceptedRound = max(s.acceptedRound, event.Header.Number)
		delete(s.isVerified, event.Header.ID)
		s.removeSearch(event.Header.ID)
		s.rememberEvidence(event.Header)
	case headers.EquivocationRecorded:
		s.spreadAcceptedVariants(event.First.Number)
	}
}

func (s *Service) handleMessage(event core.MessageReceived) {
	switch event.Message.(type) {
	case *wire.HeaderPush, *wire.StorageReceipt, *wire.StorageReceiptRequest, *wire.ReceiptSetRequest, *wire.ReceiptSet, *wire.CertificateReply, *wire.Seals, *wire.ProvenHeader:
	default:
		return
	}
	peer := s.context.Peers.Get(event.Peer)
	if _, isRequest := event.Message.(*wire.ReceiptSetRequest); peer.Record == nil && !isRequest {
		return
	}
	switch message := event.Message.(type) {
	case *wire.HeaderPush:
		// HeaderVerified, which starts the exchange, is delivered before this timer.
		s.context.After(0, func() { s.addHeaderSender(peer, message.Header) })
	case *wire.Seals:
		s.observeSeals(peer, message)
	case *wire.StorageReceipt:
		s.handleReceipt(peer, message)
	case *wire.StorageReceiptRequest:
		s.handleReceiptRequest(peer, getRoundID(message))
	case *wire.ReceiptSetRequest:
		s.handleSetRequest(peer, message)
	case *wire.ReceiptSet:
		s.handleSet(peer, message)
	case *wire.CertificateReply:
		s.handleCertificate(peer, message)
	case *wire.ProvenHeader:
		s.handleProvenHeader(peer, message)
	}
}

// getRoundID returns the round of a valid message.
func getRoundID(message interface {
	GetRound() uint64
	GetHeaderHash() []byte
},
) round.ID {
	return round.ID{Number: message.GetRound(), Hash: round.Hash(message.GetHeaderHash())}
}

func (s *Service) isRecent(number round.Number) bool {
	return number+recentRoundCount > s.context.GetChainHeight()
}

func (s *Service) observeHeader(header *round.Header) {
	if header.RowCount() > 0 && s.isRecent(header.Number) {
		s.ensureExchange(header.ID).header = header
		s.requestCheckpointFor(header)
	}
}

// findExchange returns the exchange of a round, or nil.
func (s *Service) findExchange(id round.ID) *exchange {
	for _, e := range slices.Backward(s.exchanges) {
		if e.id == id {
			return e
		}
	}
	return nil
}

// ensureExchange returns the exchange of a round, and makes it the last to be evicted.
func (s *Service) ensureExchange(id round.ID) *exchange {
	e := s.findExchange(id)
	if e == nil {
		e = &exchange{id: id, isAsked: map[identity.NodeID]bool{}, isOnPath: map[identity.NodeID]bool{}, replies: map[identity.NodeID]*reply{}}
	}
	s.exchanges = slices.DeleteFunc(s.exchanges, func(other *exchange) bool { return other == e })
	if len(s.exchanges) >= maxExchangeCount {
		index := max(0, slices.IndexFunc(s.exchanges, func(other *exchange) bool { return !s.isRecent(other.id.Number) }))
		s.exchanges = slices.Delete(s.exchanges, index, index+1)
	}
	s.exchanges = append(s.exchanges, e)
	return e
}

// markVerified ends the wait for the evidence of round id.
func (s *Service) markVerified(id round.ID) {
	if s.context.Config.IsPublisher {
		return
	}
	s.isVerified[id] = true
	s.removeSearch(id)
	s.context.Notify(Verified{Round: id})
}
