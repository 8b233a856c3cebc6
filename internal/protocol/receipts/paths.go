package receipts

import (
	"bytes"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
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
		isOwn := identity.NodeID(e.header.Term.Publisher) == s.context.Config.NodeID
		isListed := slices.ContainsFunc(e.paths, func(path *core.Peer) bool { return path.ID == peer.ID })
		if !isOwn && len(e.paths) < pathCount && !isListed && s.context.Peers.IsOpen(peer) {
			if e.paths = append(e.paths, peer); len(e.paths) == 1 || len(e.requesters) > 0 {
				s.askPaths(e)
			}
		}
		return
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
func (s *Service) observeSeals(message *wire.Seals) {
	for encoded := range slices.Chunk(message.Seals, seal.Bytes) {
		e := s.findExchange((*seal.Seal)(encoded).GetRound())
		if e == nil || e.set != nil || len(e.paths) == 0 || e.lateTimer.IsPending() {
			continue
		}
		if first := e.paths[0]; s.isIntact(e, first) {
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
