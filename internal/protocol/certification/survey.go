package certification

import (
	"maps"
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

// likelihood is what a node knows of whether the item of a survey exists. It decides which replies are conclusive.
type likelihood int

const (
	// itemOptional needs maxSurveyReplies, or replies from half of the sources.
	itemOptional likelihood = iota
	// itemPossible needs replies from all holders, or denials from most of them or from maxSurveyReplies.
	// Other sources need never have had the item, and one that is searching too may have lost its disk.
	itemPossible
	// itemCertain needs replies from all sources, since any one of them may have the last copy.
	itemCertain
)

// answer is how far a source has responded to a survey.
type answer int

const (
	answerUnasked answer = iota
	answerPending
	// answerLacking is a reply without the item, and answerDenied one whose sender does not expect it either.
	answerLacking
	answerDenied
)

// survey asks the sources of a round in turn for a certificate or a proof that this node must
// backfill. The item may not exist, so the node is complete without it once the survey is conclusive.
type survey struct {
	number     round.Number
	likelihood likelihood
	// answers holds those of this pass, and the earlier ones that still count.
	answers       map[identity.NodeID]answer
	dialWaitCount int
	isConclusive  bool
}

// isOpen reports whether s, which may be nil, awaits further replies.
func (s *survey) isOpen() bool { return s != nil && !s.isConclusive }

// setLikelihood opens s again if the item has become certain. It must not be called during a pass.
func (s *survey) setLikelihood(changed likelihood) {
	if changed == itemCertain && s.likelihood != itemCertain {
		s.answers, s.isConclusive = nil, false
	}
	s.likelihood = changed
}

// addReply records that source lacks the item. It does nothing unless s is open.
func (s *survey) addReply(source identity.NodeID) { s.addAnswer(source, answerLacking) }

func (s *survey) addAnswer(source identity.NodeID, added answer) {
	if !s.isOpen() {
		return
	}
	if s.answers == nil {
		s.answers = map[identity.NodeID]answer{}
	}
	s.answers[source] = added
}

// countAnswers returns how many of sources have given least or a firmer answer.
func (s *survey) countAnswers(sources []*membership.Record, least answer) (count int) {
	for _, source := range sources {
		if s.answers[source.NodeID] >= least {
			count++
		}
	}
	return count
}

// hasEnoughAnswers reports whether so many sources lack the item that the others need not be asked.
func (s *survey) hasEnoughAnswers(sources, holders []*membership.Record) bool {
	return s.likelihood == itemOptional && s.countAnswers(sources, answerLacking) >= maxSurveyReplies ||
		s.likelihood == itemPossible && s.countAnswers(holders, answerDenied) >= maxSurveyReplies
}

// hasConclusivePass reports whether the answers suffice once every reachable source was asked.
func (s *survey) hasConclusivePass(sources, holders []*membership.Record) bool {
	replyCount := s.countAnswers(sources, answerLacking)
	switch s.likelihood {
	case itemPossible:
		return s.countAnswers(holders, answerLacking) == len(holders) || 2*s.countAnswers(holders, answerDenied) > len(holders)
	case itemCertain:
		return replyCount == len(sources)
	default:
		return 2*replyCount >= len(sources)
	}
}

// findNextSource calls onFound with the next source to ask, or with nil at the end of a pass.
func (s *survey) findNextSource(context *core.Context, onFound func(*core.Peer)) {
	peers := context.Peers
	isOwn := func(source *membership.Record) bool { return source.NodeID == context.Config.NodeID }
	sources, holderCount := certificate.ListSources(context.Directory, s.number, context.Random.Shuffle)
	holders := slices.DeleteFunc(slices.Clone(sources[:holderCount]), func(source *membership.Record) bool { return isOwn(source) || source.IsPublisher })
	sources = slices.DeleteFunc(sources, isOwn)
	s.isConclusive = s.isConclusive || s.hasEnoughAnswers(sources, holders)
	var undialed *membership.Record
	isDialing := false
	for _, source := range sources {
		switch id, peer := source.NodeID, peers.Get(source.NodeID); {
		case s.isConclusive || s.answers[id] != answerUnasked:
		case peer != nil && !peer.IsSuspect:
			s.addAnswer(id, answerPending)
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
	s.isConclusive = s.isConclusive || s.hasConclusivePass(sources, holders) && !context.CustodyState.IsProvisional()
	// A source that lacked the item may obtain it, and then be the only one left.
	maps.DeleteFunc(s.answers, func(_ identity.NodeID, given answer) bool {
		return given == answerPending || s.likelihood == itemCertain || s.likelihood == itemPossible && given == answerLacking
	})
	s.dialWaitCount = 0
	onFound(nil)
}
