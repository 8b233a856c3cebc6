package retention

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// firstFloorTimeout and as many intervals as firstFloorIntervals bound the publisher's wait for voters to accept pruned rounds.
	firstFloorTimeout, firstFloorIntervals = 30 * time.Second, 3
	// silenceTimeout is the time after a poll's last dial from which a voter without a report may have pruned anything.
	silenceTimeout = time.Second
	// listingRoundCount is the number of rounds that isReleasedBefore lists at a time.
	listingRoundCount = 1024
)

// selectPrunedRound returns the highest round that most of voterCount voters have pruned, if those that
// prunedRounds lacks have too. It sorts prunedRounds, and returns 0 unless that has a quorum's elements.
func selectPrunedRound(prunedRounds []round.Number, voterCount int) round.Number {
	quorum := membership.GetQuorum(voterCount)
	if len(prunedRounds) < quorum {
		return 0
	}
	return selectHighest(prunedRounds, max(1, quorum-max(0, voterCount-len(prunedRounds))))
}

// firstFloor is what a Source knows of the rounds that were pruned before the first floor.
type firstFloor struct {
	// prunedRounds holds the last wire.MarksReport.PrunedRound of each voter.
	prunedRounds map[identity.NodeID]round.Number
	// awaitedRound is the pruned round for which no quorum vouches yet, or 0. deadline ends the wait.
	awaitedRound round.Number
	deadline     time.Duration
}

// waitForPrunedRounds reports whether marks must not become the first floor yet, because they lack rounds that most voters
// may have pruned. Voters that were down before the upgrade have measured too little, and are asked to accept those rounds.
func (s *Source) waitForPrunedRounds(voterCount int, marks checkpoint.Marks, last round.Number) bool {
	first := &s.firstFloor
	pruned := min(last, selectPrunedRound(slices.Collect(maps.Values(first.prunedRounds)), voterCount))
	if pruned <= marks.GetExpirableRound() || first.deadline > 0 && s.context.Now >= first.deadline {
		first.awaitedRound = 0
		return false
	}
	if first.awaitedRound = pruned; first.deadline == 0 {
		first.deadline = s.context.Now + firstFloorTimeout + firstFloorIntervals*s.context.Config.Interval
		s.requestReports()
	}
	return true
}

// getPrunedRound returns the last round that this node has pruned, or 0.
func (m *Maintainer) getPrunedRound() round.Number { return m.status.OldestRound - 1 }

// lacksFirstFloor reports whether this node knows a committed checkpoint, but no floor.
func (m *Maintainer) lacksFirstFloor() bool {
	committed := m.getCommitted()
	return committed != nil && committed.Retention.Floor == 0
}

// checkPrunedRound asks the other voters whether they have pruned the rounds up to claimed, as the publisher says.
func (m *Maintainer) checkPrunedRound(claimed round.Number) {
	if claimed > m.state.Ages.getRound(stepsPerWindow) && (m.getCommitted() == nil || m.lacksFirstFloor()) {
		m.claimedPrunedRound, m.isPollDue = claimed, true
		m.startPollIfDue()
	}
}

// adoptPrunedRound takes the rounds that most voters may have pruned under an earlier release for a window old. That can rest
// on the word of few voters, so the publisher must claim it too, and this node's wall clock must agree for the rounds that it stores.
func (m *Maintainer) adoptPrunedRound() {
	current := m.poll
	isComplete := len(current.isUnasked)+current.pendingCount == 0
	if m.claimedPrunedRound == 0 || !m.lacksFirstFloor() || !isComplete && m.context.Now-current.lastDialAt < silenceTimeout {
		return
	}
	voters, prunedRounds := m.listVoters(), []round.Number{}
	for _, received := range m.listReports(voters) {
		prunedRounds = append(prunedRounds, received.prunedRound)
	}
	pruned := min(selectPrunedRound(prunedRounds, len(voters)), m.claimedPrunedRound, m.getCommitted().Round.Number)
	if len(voters) == 0 || pruned <= current.checkedPrunedRound {
		return
	}
	current.checkedPrunedRound = pruned
	releaseLimit, isOld := m.context.Wall.Add(-m.state.Window), false
	m.context.RunFunction(core.QueueRead, func(resources core.Resources) { isOld = isReleasedBefore(resources.Store, pruned, releaseLimit) }, func() {
		if isOld && m.poll == current && m.lacksFirstFloor() {
			m.state.Ages.addRound(pruned, len(m.state.Ages))
		}
	})
}

// isReleasedBefore reports whether the last round of source up to number, if there is one, was released before limit.
func isReleasedBefore(source store.Store, number round.Number, limit time.Time) bool {
	oldest, newest := source.GetBounds()
	for last := min(number, newest); last >= oldest; last -= min(last, listingRoundCount) {
		listed, err := source.ListRounds(last-min(last-1, listingRoundCount-1), last)
		if err != nil {
			return false
		}
		if len(listed) > 0 {
			stored := listed[len(listed)-1]
			return !slices.ContainsFunc(stored.Variants, func(variant store.Variant) bool {
				header, err := source.ReadHeader(round.ID{Number: stored.Number, Hash: variant.Hash})
				return err != nil || header.ReleasedAt.After(limit)
			})
		}
	}
	return true
}
