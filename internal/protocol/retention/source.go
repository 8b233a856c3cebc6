package retention

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

// idleIntervalCount intervals without a committed round make the section need checkpoints of its own.
const idleIntervalCount = 2

// Source is the component with which a publisher proposes checkpoint.Retention.
type Source struct {
	context *core.Context
	// endTerm gives up the current term, so that the next one drops the uncommitted marks.
	endTerm func()
	sourceTerm
}

// sourceTerm is the state of a Source within one term.
type sourceTerm struct {
	// committee is nil between terms.
	committee *membership.Committee
	// reports holds the answers to the last request that no proposal has used yet.
	reports       map[identity.NodeID]checkpoint.Marks
	nextRequestAt time.Duration
	firstFloor    firstFloor
	// hasUsedReports is set once a quorum's reports were part of a proposal.
	hasUsedReports bool
	// committedRound is that of the last checkpoint, and roundCommittedAt the time at which it rose.
	committedRound   round.Number
	roundCommittedAt time.Duration
	// raisedAt is the time of the uncommitted proposal if that raises the marks, and otherwise 0.
	raisedAt time.Duration
}

// NewSource returns a source that starts work with core.TermStarted.
func NewSource(context *core.Context, endTerm func()) *Source {
	return &Source{context: context, endTerm: endTerm}
}

// HandleEvent implements core.Component.
func (s *Source) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		s.context.Repeat(func() time.Duration { return s.context.Config.Interval }, s.requestReports)
	case core.TermStarted:
		s.sourceTerm = sourceTerm{
			committee: event.Committee, reports: map[identity.NodeID]checkpoint.Marks{},
			firstFloor:     firstFloor{prunedRounds: map[identity.NodeID]round.Number{}},
			committedRound: event.Checkpoint.Round.Number, roundCommittedAt: s.context.Now,
		}
		s.requestReports()
	case core.TermEnded:
		s.sourceTerm = sourceTerm{}
	case core.CheckpointLearned:
		s.raisedAt = 0
		// The periodic request has a random phase, so its answers can be a whole interval old at the next proposal.
		s.context.After(s.context.Config.Interval/2, s.requestReports)
	case core.PeerDisconnected:
		delete(s.reports, event.Peer)
	case core.MessageReceived:
		if report, isReport := event.Message.(*wire.MarksReport); isReport && s.committee.HasSeat(event.Peer) {
			s.handleReport(event.Peer, report)
		}
	}
}

// requestReports repeats its requests until a proposal has used the answers.
func (s *Source) requestReports() {
	if s.committee == nil || s.context.Now < s.nextRequestAt {
		return
	}
	for _, id := range s.committee.ListVoters(s.context.Directory) {
		if s.context.Peers.Get(id) != nil {
			s.context.Send(id, &wire.MarksRequest{PrunedRound: s.firstFloor.awaitedRound})
		}
	}
}

func (s *Source) handleReport(voter identity.NodeID, report *wire.MarksReport) {
	if marks, ok := checkpoint.NewMarks(report.Rounds); ok && s.context.Now >= s.nextRequestAt {
		s.reports[voter], s.firstFloor.prunedRounds[voter] = marks, report.PrunedRound
	}
	// Voters that vouched for the marks have failed, and the others may need long to catch up.
	if report.IsRefusal && s.raisedAt > 0 && s.context.Now-s.raisedAt > health.GetStallTimeout(s.context.Config.Interval) {
		s.endTerm()
	}
}

// AmendProposal implements certification.SectionSource.
func (s *Source) AmendProposal(committed checkpoint.Contents, next *checkpoint.Contents) (isDue bool) {
	if s.committee == nil {
		return false
	}
	now, config, section := s.context.Now, s.context.Config, &next.Retention
	hasRounds := next.Round != committed.Round
	if committed.Round.Number != s.committedRound {
		s.committedRound, s.roundCommittedAt = committed.Round.Number, now
	}
	// Clients cannot list an upgraded network until it has a floor.
	isUrgent := section.Floor == 0 && committed.Round.Number > 0
	if !hasRounds && !isUrgent && now-s.roundCommittedAt < idleIntervalCount*config.Interval {
		return false
	}
	if voters := s.committee.ListVoters(s.context.Directory); len(s.reports) >= membership.GetQuorum(len(voters)) {
		// The first floor must not be below the rounds that most voters have pruned before the upgrade.
		marks := s.selectMarks(membership.GetQuorum(len(voters)), section.Floor > 0).Truncate(committed.Round.Number)
		if section.Floor > 0 || !s.waitForPrunedRounds(len(voters), marks, committed.Round.Number) {
			section.Marks = section.Marks.Merge(marks)
			s.hasUsedReports, s.nextRequestAt = true, now+getStepDuration(config.Network.GetRetention())
			clear(s.reports)
		}
	}
	isRaised, expirable := section.Marks != committed.Retention.Marks, committed.Retention.Marks.GetExpirableRound()
	if isRaised {
		s.raisedAt = now
	}
	// The first floor waits for the commit of the first marks.
	if section.Floor > 0 || s.hasUsedReports && (expirable > 0 || section.Marks.GetExpirableRound() == 0) {
		section.Floor = max(1, section.Floor, min(committed.GetNextFloor(config.Parameters, expirable), committed.Round.Number))
	}
	return isRaised || section.Floor > max(1, committed.Retention.Floor) || isUrgent && section.Floor > 0
}

// selectMarks returns marks that at least quorum reports imply. If isTolerant is set, it lowers each by
// up to half the distance to the next one to win further voters, so that the proposal survives the failure of some.
func (s *Source) selectMarks(quorum int, isTolerant bool) (selected checkpoint.Marks) {
	var numbers [checkpoint.MarkCount][]round.Number
	var highest checkpoint.Marks
	for index := range numbers {
		for _, marks := range s.reports {
			numbers[index] = append(numbers[index], marks[index])
		}
		highest[index] = selectHighest(numbers[index], quorum)
	}
	if !isTolerant {
		return highest
	}
	var older round.Number
	for index := checkpoint.MarkCount - 1; index >= 0; index-- {
		newer := min(index, checkpoint.MarkCount-2)
		tolerance := max(1, (highest[newer]-highest[newer+1])/2)
		position, _ := slices.BinarySearch(numbers[index], highest[index]-min(highest[index], tolerance))
		older = max(older, numbers[index][position])
		selected[index] = older
	}
	return selected
}
