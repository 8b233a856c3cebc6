package receipts

import (
	"bytes"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// pathCount is the number of peers that can supply the set of a new round.
	pathCount = 2
	// A set waits at its sender for the other requesters' copies, for about queuedSetCount times its own download.
	queuedSetCount = 4
)

// addHeaderSender makes the first senders of a header the paths of its set. A set takes
// a share of the uplinks and the downlink that the samples need, so most nodes ask only the first.
func (s *Service) addHeaderSender(peer *core.Peer, encoded []byte) {
	for _, e := range slices.Backward(s.exchanges) {
		if e.header == nil || !bytes.Equal(e.header.Encode(), encoded) {
			continue
		}
		if identity.NodeID(e.header.Term.Publisher) != s.context.Config.NodeID {
			s.addPath(e, peer)
			for _, inherited := range s.listInherited(e.header) {
				if inherited.pathTerm != e.header.Term {
					inherited.paths, inherited.askedPathCount, inherited.pathTerm = nil, 0, e.header.Term
				}
				s.addPath(inherited, peer)
			}
		}
		return
	}
}

func (s *Service) addPath(e *exchange, peer *core.Peer) {
	isListed := slices.ContainsFunc(e.paths, func(path *core.Peer) bool { return path.ID == peer.ID })
	if len(e.paths) < pathCount && !isListed && s.context.Peers.IsOpen(peer) {
		if e.paths = append(e.paths, peer); len(e.paths) == 1 || len(e.requesters) > 0 {
			s.askPaths(e)
		}
	}
}

// listInherited returns the exchanges without a set of the earlier terms' rounds below header. Their paths
// end at a publisher that has probably failed, so they take those of header, whose publisher collects their receipts.
func (s *Service) listInherited(header *round.Header) (inherited []*exchange) {
	for _, e := range s.exchanges {
		if e.set == nil && e.header != nil && e.header.Term.Compare(header.Term) < 0 && e.id.Number < header.Number && s.isRecent(e.id.Number) {
			inherited = append(inherited, e)
		}
	}
	return inherited
}

// collectInherited asks the voters for the receipts of the inherited rounds, at the first release of a term.
func (s *Service) collectInherited(released *round.Header) {
	for _, e := range s.listInherited(released) {
		if e.pathTerm != released.Term {
			e.pathTerm = released.Term
			s.requestReceipts(e)
		}
	}
}

// askPaths requests the set from each path that was not asked yet, unless it has arrived.
func (s *Service) askPaths(e *exchange) {
	for ; e.set == nil && len(e.unverified) == 0 && e.askedPathCount < len(e.paths); e.askedPathCount++ {
		if peer := e.paths[e.askedPathCount]; s.context.Peers.IsOpen(peer) {
			s.requestSet(e, peer, false)
		}
	}
}

// observeSeals asks the second path if the first is late. A set is formed no later than
// the seal, which is small and takes every path. A false seal only causes that request.
// A node that had to ask for the header, as after its start, has no path, and takes sender.
func (s *Service) observeSeals(sender *core.Peer, message *wire.Seals) {
	for encoded := range slices.Chunk(message.Seals, seal.Bytes) {
		e := s.findExchange((*seal.Seal)(encoded).GetRound())
		if e == nil || e.set != nil || e.lateTimer.IsPending() {
			continue
		}
		if len(e.paths) == 0 {
			if s.context.ActiveRounds[e.id] && !s.context.Config.IsPublisher {
				s.addPath(e, sender)
			}
		} else if first := e.paths[0]; s.isIntact(e, first) {
			setBytes := seal.GetAggregatesBytes(membership.GetQuorum(min(s.context.MemberCount, membership.MaxCommitteeSize)))
			delay := max(first.RoundTrip, upload.GetTransferTime(queuedSetCount*setBytes, s.context.Link.GetDownlink()))
			e.lateTimer = s.context.After(delay, func() { s.askPaths(e) })
		} else {
			s.askPaths(e)
		}
	}
}

// isIntact reports whether path was asked for the set of e, and may still answer.
func (s *Service) isIntact(e *exchange, path *core.Peer) bool {
	return e.isAsked[path.ID] && s.context.Peers.IsOpen(path) && !path.IsSuspect
}

// isSetExpected reports whether the set of e is being verified, or all its paths are intact.
func (s *Service) isSetExpected(e *exchange) bool {
	isBroken := func(path *core.Peer) bool { return !s.isIntact(e, path) }
	return len(e.paths) == pathCount && !slices.ContainsFunc(e.paths, isBroken) || len(e.unverified) > 0
}
