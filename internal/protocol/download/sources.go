package download

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/dissemination"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	// A column is tried at this many members and full-custody nodes, and then at
	// the publisher. Cover members take the tries of unreachable custodians.
	maxMemberTries = 4
	maxFullTries   = 2
	// maxSourceRequests stays below the limit at which a source throttles.
	maxSourceRequests = 128
	// sourceWindow is how much of a source's uplink may be requested at once.
	sourceWindow = 150 * time.Millisecond
	// enoughSourceCount connected sources of a column are not added to when busy.
	enoughSourceCount = 8
	// dialTimeout is how long one transfer waits for dials, in total.
	dialTimeout = 2 * time.Second
	// maxPublisherDialers is about how many members of a large network dial the
	// publisher for a round that nobody else has.
	maxPublisherDialers = 256
	// failurePenaltyTime is how long a source that timed out is chosen last.
	failurePenaltyTime = time.Minute
)

type sourceOutcome int

const (
	sourceChosen sourceOutcome = iota
	sourceBusy
	sourceDialing
	sourceExhausted
)

// load is what this node has requested from one connected peer.
type load struct {
	requests       []*request
	requestedBytes int
	repliedAt      time.Duration
	penalizedUntil time.Duration
	// refusedRound is the round for which the peer last answered without the column.
	refusedRound round.Number
}

// sourceTable chooses the peer for each transfer, and dials when none is connected.
type sourceTable struct {
	context *core.Context
	loads   map[identity.NodeID]*load
	dials   []dial
	// reduced holds the members that advertise more for old rounds than for new ones.
	reduced      []*membership.Record
	isIndexStale bool
	exploreAt    time.Duration
}

func newSourceTable(context *core.Context) sourceTable {
	return sourceTable{context: context, loads: map[identity.NodeID]*load{}, isIndexStale: true}
}

func (s *sourceTable) getLoad(peer identity.NodeID) *load {
	if s.loads[peer] == nil {
		s.loads[peer] = &load{}
	}
	return s.loads[peer]
}

func (s *sourceTable) recordFailure(peer identity.NodeID) {
	s.getLoad(peer).penalizedUntil = s.context.Now + failurePenaltyTime
}

// HasFailedRecently reports whether a request to a connected peer timed out
// within failurePenaltyTime.
func (d *Downloader) HasFailedRecently(peer identity.NodeID) bool {
	load := d.sources.loads[peer]
	return load != nil && d.sources.isPenalized(load)
}

func (s *sourceTable) isPenalized(load *load) bool { return load.penalizedUntil > s.context.Now }

func (t *transfer) recordTry(peer *core.Peer) {
	t.tried = append(t.tried, peer.ID)
	if peer.Record != nil && peer.Record.IsFullCustody() {
		t.fullCount++
	} else {
		t.memberCount++
	}
}

// mayTry reports whether record is a regular source that the transfer has tries left for.
func (t *transfer) mayTry(record *membership.Record) bool {
	if record == nil || record.IsPublisher || slices.Contains(t.tried, record.NodeID) {
		return false
	}
	if record.IsFullCustody() {
		return t.fullCount < maxFullTries
	}
	return t.memberCount < maxMemberTries && (record.Columns.Has(t.column) ||
		len(record.Custody) > 1 && record.GetColumns(t.fetch.Header.Number).Has(t.column) ||
		t.coverDirectory != nil && dissemination.IsCoverMember(t.coverDirectory, record, t.column))
}

// isThin reports whether the transfer has tries left because custodians are unreachable.
func (s *sourceTable) isThin(t *transfer) bool {
	return slices.ContainsFunc(s.context.Directory.ListCustodians(t.column), func(record *membership.Record) bool {
		return record.NodeID != s.context.Config.NodeID && t.mayTry(record)
	})
}

// hasUnconnectedSource reports whether the transfer may try a custodian that was
// never dialed in vain. Call it only if no source is connected.
func (s *sourceTable) hasUnconnectedSource(t *transfer) bool {
	peers := s.context.Peers
	return slices.ContainsFunc(s.context.Directory.ListCustodians(t.column), func(record *membership.Record) bool {
		return t.mayTry(record) && peers.IsReachable(record.NodeID) && !peers.HasFailedDial(record.NodeID)
	})
}

func (s *sourceTable) chooseSource(t *transfer) (*core.Peer, sourceOutcome) {
	if t.fetch.Rebuilder != nil {
		return s.chooseFixedSource(t, t.fetch.Rebuilder)
	}
	if peer := s.context.Peers.Get(t.fetch.Announcer); peer != nil && !peer.IsSuspect && len(t.tried) == 0 && s.mayAskAnnouncer(peer) {
		return peer, sourceChosen
	}
	peer, connectedCount := s.findLeastLoaded(t)
	switch {
	case peer != nil:
		return peer, sourceChosen
	case connectedCount > 0:
		if connectedCount < enoughSourceCount {
			s.dialCustodian(t)
		}
		return nil, sourceBusy
	case s.mayWaitForDial(t) && !s.context.Peers.HasSpareDialCapacity() && s.hasUnconnectedSource(t):
		// The wait for link capacity does not count toward dialTimeout.
		return nil, sourceDialing
	case s.mayWaitForDial(t) && s.dialCustodian(t):
		return nil, s.waitForDial(t)
	case t.coverDirectory == nil && s.isThin(t):
		t.coverDirectory, t.isDialing = s.context.Directory, false
		return s.chooseSource(t)
	}
	publisher := s.context.Directory.GetPublisher()
	if publisher == nil || !t.fetch.mayDialPublisher && s.context.Peers.Get(publisher.NodeID) == nil {
		return nil, sourceExhausted
	}
	return s.chooseFixedSource(t, publisher)
}

// mayAskAnnouncer reports whether peer may get another request. An announcer that
// timed out gets one at a time.
func (s *sourceTable) mayAskAnnouncer(peer *core.Peer) bool {
	load := s.getLoad(peer.ID)
	return len(load.requests) == 0 || !s.isPenalized(load) && len(load.requests) < maxSourceRequests
}

func (s *sourceTable) chooseFixedSource(t *transfer, record *membership.Record) (*core.Peer, sourceOutcome) {
	peers := s.context.Peers
	if slices.Contains(t.tried, record.NodeID) || !peers.IsReachable(record.NodeID) {
		return nil, sourceExhausted
	}
	if peer := peers.Get(record.NodeID); peer != nil {
		if t.fetch.Rebuilder == nil && !s.hasRoom(peer) {
			return nil, sourceBusy
		}
		return peer, sourceChosen
	}
	peers.Connect(record)
	if !s.mayWaitForDial(t) {
		return nil, sourceExhausted
	}
	return nil, s.waitForDial(t)
}

func (s *sourceTable) mayWaitForDial(t *transfer) bool {
	return !t.isDialing || s.context.Now < t.dialDeadline
}

func (s *sourceTable) waitForDial(t *transfer) sourceOutcome {
	if !t.isDialing {
		t.isDialing, t.dialDeadline = true, s.context.Now+dialTimeout
	}
	return sourceDialing
}

func (s *sourceTable) hasRoom(peer *core.Peer) bool {
	load := s.loads[peer.ID]
	if load == nil || len(load.requests) == 0 {
		return true
	}
	isTrusted := peer.Record != nil && !s.isPenalized(load)
	return isTrusted && len(load.requests) < maxSourceRequests &&
		float64(load.requestedBytes) < float64(peer.Record.UplinkBitsPerSecond/8)*sourceWindow.Seconds()
}

// findLeastLoaded returns the connected source with room that has the fewest
// requested bytes, and the count of connected sources. Ties go to a source that
// has not refused the round, and are otherwise broken at random.
func (s *sourceTable) findLeastLoaded(t *transfer) (best *core.Peer, connectedCount int) {
	bestCost, tieCount := 0, 0
	for _, peer := range s.context.Peers.List() {
		if peer.IsSuspect || !t.mayTry(peer.Record) {
			continue
		}
		if connectedCount++; !s.hasRoom(peer) {
			continue
		}
		cost := 0
		if load := s.loads[peer.ID]; load != nil {
			if cost = load.requestedBytes; s.isPenalized(load) {
				cost += maxWindowBytes
			}
			if t.fetch.IsRetry && load.refusedRound == t.fetch.Header.Number {
				cost++
			}
		}
		if best == nil || cost < bestCost {
			bestCost, tieCount = cost, 0
		}
		if cost == bestCost {
			if tieCount++; s.context.Random.IntN(tieCount) == 0 {
				best = peer
			}
		}
	}
	return best, connectedCount
}

// drawPublisherDial decides whether a fetch may dial the publisher.
func (s *sourceTable) drawPublisherDial() bool {
	return s.context.Random.IntN(len(s.context.Directory.ListRecords())+1) < maxPublisherDialers ||
		s.context.Custody.GetCount(s.context.NewestRound) == round.ColumnCount
}
