package receipts

import (
	"bytes"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// hedgeDelay is how long a set may follow the seal before a second copy is worth its downlink time.
	hedgeDelay = 20 * time.Millisecond
	// maxSealSenders bounds the candidates for the second path.
	maxSealSenders = 4
)

// paths are the peers that a node asks for the set of a new round without a search.
type paths struct {
	// first sent the header first, and second is one of sealSenders. Either may be nil.
	first, second *core.Peer
	sealSenders   []*core.Peer
	// isSealSeen is set at the first seal, which starts hedgeTimer.
	isSealSeen bool
	hedgeTimer *core.Timer
}

// needsPaths reports whether e, which may be nil, is that of another publisher's new round, and lacks its set.
func (s *Service) needsPaths(e *exchange) bool {
	return e != nil && e.header != nil && e.set == nil && identity.NodeID(e.header.Term.Publisher) != s.context.Config.NodeID
}

func (s *Service) addHeaderSender(peer *core.Peer, encoded []byte) {
	for _, e := range slices.Backward(s.exchanges) {
		if e.header == nil || !bytes.Equal(e.header.Encode(), encoded) {
			continue
		}
		if s.needsPaths(e) && !s.isIntact(e.paths.first) && s.isIntact(peer) && e.paths.first != peer {
			e.paths.first = peer
			s.requestSet(e, peer, false)
		}
		return
	}
}

// addSealSender takes unverified seals, because the sealing component bans the sender of a false one.
func (s *Service) addSealSender(peer *core.Peer, message *wire.Seals) {
	for encoded := range slices.Chunk(message.Seals, seal.Bytes) {
		e := s.findExchange((*seal.Seal)(encoded).GetRound())
		if !s.needsPaths(e) {
			continue
		}
		p := &e.paths
		if peer != p.first && len(p.sealSenders) < maxSealSenders && !slices.Contains(p.sealSenders, peer) {
			p.sealSenders = append(p.sealSenders, peer)
		}
		if !p.isSealSeen {
			p.isSealSeen, p.hedgeTimer = true, s.context.After(hedgeDelay, func() { s.openSecondPath(e) })
		} else if !p.hedgeTimer.IsPending() {
			s.openSecondPath(e)
		}
	}
}

// openSecondPath asks a sender of the seal, unless a set has arrived or the second path is intact.
func (s *Service) openSecondPath(e *exchange) {
	p := &e.paths
	if e.set != nil || len(e.unverified) > 0 || s.isAwaited(e, p.second) {
		return
	}
	if index := slices.IndexFunc(p.sealSenders, func(peer *core.Peer) bool { return peer != p.second && s.isIntact(peer) }); index >= 0 {
		p.second = p.sealSenders[index]
		s.requestSet(e, p.second, false)
	}
}

// isIntact reports whether peer, which may be nil, is connected and responsive.
func (s *Service) isIntact(peer *core.Peer) bool {
	return peer != nil && s.context.Peers.IsOpen(peer) && !peer.IsSuspect
}

// isAwaited reports whether peer, which may be nil, is intact and has yet to answer a request for the set of e.
func (s *Service) isAwaited(e *exchange, peer *core.Peer) bool {
	return s.isIntact(peer) && e.isAsked[peer.ID]
}

// isSetExpected reports whether the set of e is being verified, or a path may still supply it.
func (s *Service) isSetExpected(e *exchange) bool {
	return len(e.unverified) > 0 || s.isAwaited(e, e.paths.first) || s.isAwaited(e, e.paths.second)
}
