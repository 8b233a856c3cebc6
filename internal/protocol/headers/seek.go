package headers

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

const (
	// maxSoughtHeaders bounds Syncer.soughtHeaders.
	maxSoughtHeaders = 64
	// seekAttemptCount ends the search for one hash, because any reader can name
	// a hash that no header has.
	seekAttemptCount = 8
)

// soughtHeader is a header that a reader named and this node has not seen.
type soughtHeader struct {
	id                    round.ID
	remainingAttemptCount int
	// asked holds the members of this pass, so that the attempts reach as many as they can.
	asked []identity.NodeID
}

// SeekHeader asks members for a header of a retained round. However often it is
// called, the syncer sends parentFetchCount such requests per poll period. When
// the queue is full, the search with the fewest remaining attempts is dropped.
func (s *Syncer) SeekHeader(id round.ID) {
	if id.Number < s.GetFloorRound() || id.Number > s.context.NewestRound {
		return
	}
	sought := soughtHeader{id: id, remainingAttemptCount: seekAttemptCount}
	// A reply lists every variant of a round, so one entry covers all of its hashes.
	if index := slices.IndexFunc(s.soughtHeaders, func(other soughtHeader) bool { return other.id.Number == id.Number }); index >= 0 {
		s.soughtHeaders[index].id, s.soughtHeaders[index].remainingAttemptCount = id, seekAttemptCount
		return
	}
	if len(s.soughtHeaders) == maxSoughtHeaders {
		s.stopSeeking(slices.MinFunc(s.soughtHeaders, func(a, b soughtHeader) int { return a.remainingAttemptCount - b.remainingAttemptCount }).id)
	}
	s.soughtHeaders = append(s.soughtHeaders, sought)
}

func (s *Syncer) stopSeeking(id round.ID) {
	s.soughtHeaders = slices.DeleteFunc(s.soughtHeaders, func(other soughtHeader) bool { return other.id == id })
}

// requestSoughtHeader makes one attempt for the first entry of the queue.
func (s *Syncer) requestSoughtHeader() {
	if len(s.soughtHeaders) == 0 {
		return
	}
	next := s.soughtHeaders[0]
	peers := s.chooseMembers(parentFetchCount, func(id identity.NodeID) bool { return slices.Contains(next.asked, id) })
	if len(peers) == 0 {
		next.asked, peers = nil, s.chooseMembers(parentFetchCount, nil)
	}
	if len(peers) == 0 {
		return
	}
	next.asked = append(next.asked, peers...)
	s.soughtHeaders = slices.Delete(s.soughtHeaders, 0, 1)
	for _, peer := range peers {
		s.sendRequest(peer, next.id.Number, 1, func(*wire.HeadersReply) {})
	}
	next.remainingAttemptCount--
	if next.remainingAttemptCount > 0 {
		s.soughtHeaders = append(s.soughtHeaders, next)
	}
}
