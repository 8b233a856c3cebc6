package certification

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// maxSurveyReplies sources all lack an item with a probability of 2^-16 if half of them have it.
	maxSurveyReplies = 16
	// A pass of a survey waits for dials at most maxDialWaits times, for surveyDelay each.
	surveyDelay  = 100 * time.Millisecond
	maxDialWaits = 100
)

// survey asks the sources of a round in turn for a certificate or a proof that this node must
// backfill. The item may not exist, so the node is complete without it once the survey is conclusive.
type survey struct {
	number round.Number
	// replied holds the sources that lacked the item, and asked those of this pass.
	replied, asked []identity.NodeID
	dialWaitCount  int
	// isConclusive is set after maxSurveyReplies, or after a pass with replies from half of the sources.
	isConclusive bool
}

// isOpen reports whether s, which may be nil, awaits further replies.
func (s *survey) isOpen() bool { return s != nil && !s.isConclusive }

// addReply records that source lacks the item. It does nothing unless s is open.
func (s *survey) addReply(source identity.NodeID) {
	if s.isOpen() && !slices.Contains(s.replied, source) {
		s.replied = append(s.replied, source)
		s.isConclusive = len(s.replied) >= maxSurveyReplies
	}
}

// findNextSource calls onFound with the next source to ask, or with nil at the end of a pass.
func (s *survey) findNextSource(context *core.Context, onFound func(*core.Peer)) {
	peers := context.Peers
	sources, _ := certificate.ListSources(context.Directory, s.number, context.Random.Shuffle)
	sources = slices.DeleteFunc(sources, func(source *membership.Record) bool { return source.NodeID == context.Config.NodeID })
	var undialed *membership.Record
	isDialing := false
	for _, source := range sources {
		switch id, peer := source.NodeID, peers.Get(source.NodeID); {
		case s.isConclusive || slices.Contains(s.replied, id) || slices.Contains(s.asked, id):
		case peer != nil && !peer.IsSuspect:
			s.asked = append(s.asked, id)
			onFound(peer)
			return
		case peer != nil || peers.HasFailedDial(id):
		case peers.IsDialing(id):
			isDialing = true
		case peers.IsReachable(id):
			undialed = source
		}
	}
	if (isDialing || undialed != nil) && s.dialWaitCount < maxDialWaits {
		if undialed != nil && peers.HasSpareDialCapacity() {
			peers.Connect(undialed)
		}
		s.dialWaitCount++
		context.After(surveyDelay, func() { s.findNextSource(context, onFound) })
		return
	}
	// The directory of a node with provisional custody may still lack most sources.
	s.isConclusive = s.isConclusive || 2*len(s.replied) >= len(sources) && !context.CustodyState.IsProvisional()
	s.asked, s.dialWaitCount = nil, 0
	onFound(nil)
}
