package download

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/dissemination"
)

const (
	// A dial older than promptDialTime no longer delays the next one, and no more
	// than maxPromptDials are younger.
	promptDialTime = 500 * time.Millisecond
	maxPromptDials = 64
	explorePeriod  = time.Second
	// With fewer than minCustodianCount connected, a search includes the column's other holders.
	minCustodianCount = 2
)

type dial struct {
	record    *membership.Record
	startedAt time.Duration
}

// dialCustodian makes sure that a recent dial to a source of t is in progress,
// and reports whether waiting may give a new source.
func (s *sourceTable) dialCustodian(t *transfer) bool {
	peers, now, directory := s.context.Peers, s.context.Now, s.context.Directory
	s.dials = slices.DeleteFunc(s.dials, func(d dial) bool { return !peers.IsDialing(d.record.NodeID) || now-d.startedAt >= promptDialTime })
	if len(s.dials) >= maxPromptDials || !peers.HasSpareDialCapacity() || slices.ContainsFunc(s.dials, func(d dial) bool { return t.mayTry(d.record) }) {
		return true
	}
	if t.coverDirectory != nil { // The custodians had their turn.
		return s.dialFirst(t.mayTry, dissemination.ListCoverMembers(t.coverDirectory, t.column))
	}
	return s.dialFirst(t.mayTry, directory.ListCustodians(t.column), directory.ListFullCustody(), s.listReduced())
}

// dialFirst dials a random eligible record of the first list that has one. It
// reports whether it did, or an eligible record's first dial is in progress.
func (s *sourceTable) dialFirst(isEligible func(*membership.Record) bool, lists ...[]*membership.Record) bool {
	peers, isAnyDialing := s.context.Peers, false
	for _, records := range lists {
		offset := s.context.Random.IntN(max(1, len(records)))
		for index := range records {
			record := records[(offset+index)%len(records)]
			if !isEligible(record) || peers.Get(record.NodeID) != nil || !peers.IsReachable(record.NodeID) {
				continue
			}
			if !peers.IsDialing(record.NodeID) {
				peers.Connect(record)
				s.dials = append(s.dials, dial{record: record, startedAt: s.context.Now})
				return true
			}
			// A peer whose last dial failed is not worth waiting for.
			isAnyDialing = isAnyDialing || !peers.HasFailedDial(record.NodeID)
		}
	}
	return isAnyDialing
}

// exploreCustodians connects to further sources of a fetch that failed before. For
// a thin column those include a cover member, since the connected ones may all lack
// the round, and a full-custody node if none is connected.
func (s *sourceTable) exploreCustodians(fetch *Fetch) {
	if s.context.Now < s.exploreAt {
		return
	}
	s.exploreAt = s.context.Now + explorePeriod
	t := fetch.transfers[s.context.Random.IntN(len(fetch.transfers))]
	custodianCount, fullCount := s.countConnectedSources(t)
	if custodianCount < minCustodianCount && s.isThin(t) && s.context.Peers.HasDialCapacity() {
		isAny := func(*membership.Record) bool { return true }
		s.dialFirst(isAny, dissemination.ListCoverMembers(s.context.Directory, t.column))
		if fullCount == 0 {
			s.dialFirst(isAny, s.context.Directory.ListFullCustody())
		}
	}
	s.dialCustodian(t)
}

// countConnectedSources returns the numbers of responsive members and full-custody
// nodes that t may try.
func (s *sourceTable) countConnectedSources(t *transfer) (memberCount, fullCount int) {
	for _, peer := range s.context.Peers.List() {
		switch {
		case peer.IsSuspect || !t.mayTry(peer.Record):
		case peer.Record.IsFullCustody():
			fullCount++
		default:
			memberCount++
		}
	}
	return memberCount, fullCount
}

func (s *sourceTable) listReduced() []*membership.Record {
	if s.isIndexStale {
		s.reduced, s.isIndexStale = nil, false
		for _, record := range s.context.Directory.ListRecords() {
			if len(record.Custody) > 1 {
				s.reduced = append(s.reduced, record)
			}
		}
	}
	return s.reduced
}
