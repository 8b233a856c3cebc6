package headers

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// CaughtUp is a notice, raised once, that the node has learned the network's
// newest round.
type CaughtUp struct {
	core.EventMarker
	// NewestHeader is nil if no round has been released.
	NewestHeader *round.Header
}

// Syncer is the headers component.
type Syncer struct {
	// SeekCertificate searches for the certificate that would let a header of a revoked key,
	// or one beyond the limit on variants, be stored.
	SeekCertificate func(round.ID)

	context *core.Context
	// newestHeader is Context.NewestHeader as of the last HeaderVerified notice.
	newestHeader *round.Header
	// ownTerm is the last term of this process, or zero.
	ownTerm    round.Term
	floorRound round.Number
	requests   []*request
	// catchUp is nil once the node has caught up.
	catchUp *catchUp
	// comparedAt is the time of the last periodic comparison.
	comparedAt time.Duration
	recorder   recorder
	// parentSearches is keyed by the header whose parent is being searched for.
	parentSearches map[round.ID]*parentSearch
	unprovenRounds []store.Range
	// proofTimer runs for ProofTimeout from when unprovenRounds stops being empty.
	proofTimer    *core.Timer
	soughtHeaders []soughtHeader
	evidenceQueue []queuedEvidence
	// isEquivocated holds the round numbers known to have several headers of one term.
	isEquivocated map[round.Number]bool
	// unreported holds the conflicts that await EquivocationRecorded.
	unreported []EquivocationDetected
	// missCounts counts the requests for each header that has not arrived.
	missCounts map[round.Number]int
}

// NewSyncer returns a syncer that has not caught up.
func NewSyncer(context *core.Context, initial core.InitialState) *Syncer {
	return &Syncer{
		context: context, floorRound: max(1, initial.OldestRound), missCounts: map[round.Number]int{}, parentSearches: map[round.ID]*parentSearch{},
		catchUp: &catchUp{isPeerCaughtUp: map[identity.NodeID]bool{}}, isEquivocated: map[round.Number]bool{},
		recorder: recorder{known: map[round.ID]bool{}, reported: map[round.ID]bool{}},
	}
}

// IsCaughtUp reports whether CaughtUp has been raised.
func (s *Syncer) IsCaughtUp() bool { return s.catchUp == nil }

// GetFloorRound returns the lowest round that this node retains. Package retention moves it.
func (s *Syncer) GetFloorRound() round.Number { return s.floorRound }

// RaiseFloorRound records that the rounds below number have expired.
func (s *Syncer) RaiseFloorRound(number round.Number) { s.floorRound = max(s.floorRound, number) }

// LowerFloorRound records that the store accepts the rounds from number on again.
func (s *Syncer) LowerFloorRound(number round.Number) {
	if number < s.floorRound {
		s.context.Notify(core.StoreChanged{Rounds: store.Range{First: number, Last: s.floorRound}})
		s.floorRound = number
	}
}

// HandleEvent implements core.Component.
func (s *Syncer) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		s.start()
	case core.TermStarted:
		s.ownTerm = event.Term
	case core.StoreChanged:
		s.reloadNewestHeader()
		s.context.ScanRange(event.Rounds, s.inspectStoredRound)
		s.checkTermChanges(event.Rounds.First-1, event.Rounds.Last+1)
	case core.PeerConnected:
		if s.catchUp != nil {
			s.pollNewMembers()
		} else if s.context.Peers.Get(event.Peer).Record != nil && s.context.NewestHeader != nil {
			s.sendHead(event.Peer)
		}
	case core.DirectoryChanged:
		if s.catchUp != nil {
			s.pollNewMembers()
		}
	case core.PeerDisconnected:
		s.failRequests(event.Peer)
	case core.HeaderVerified:
		s.newestHeader = s.context.NewestHeader
		s.recordHeader(event.Header)
		s.relayIfMissed(event.Header)
		s.stopSeeking(event.Header.ID)
	case core.RoundReleased:
		if event.Header.IsNewerThan(s.context.NewestHeader) {
			s.context.ObserveHeader(event.Header)
		}
	case core.BatchCommitted:
		if len(event.Batch.Seal) > 0 {
			s.relayIfTermEnded(event.Batch.Header)
		}
	case EquivocationDetected:
		s.spreadEvidence(event)
		s.enqueueReport(event)
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.HeadersReply:
			s.handleReply(event.Peer, message)
		case *wire.ChainHead:
			s.handleHead(s.context.Peers.Get(event.Peer), message)
		case *wire.EquivocationEvidence:
			s.handleEvidence(event.Peer, message)
		case *wire.EquivocatedRounds:
			s.handleEquivocatedRounds(event.Peer, message)
		}
	}
}

func (s *Syncer) start() {
	s.context.ResetNewestRoundAge()
	s.comparedAt = s.context.Now
	s.context.LoadNewestHeader(func() {
		s.newestHeader = s.context.NewestHeader
		s.catchUp.isStoreRead = true
		s.continueCatchUp()
	})
	s.checkTermChanges(1, s.context.NewestRound)
	s.context.ScanRounds(s.inspectStoredRound)
	s.checkStoredParents(s.context.NewestRound)
	s.context.Repeat(func() time.Duration { return s.context.Config.GetBackgroundInterval() / 8 }, func() {
		s.compareHeads()
		s.requestSoughtHeader()
		s.announceEquivocatedRounds()
	})
}
