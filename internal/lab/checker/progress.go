package checker

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// takeoverRoundCount is how long a standby may wait for rounds before it asks for a term.
const takeoverRoundCount = 3

// checkProgress verifies that rounds are released and certified while a
// publisher and a quorum are healthy. Otherwise promise 6 could hold vacuously.
func (c *checker) checkProgress() {
	end := c.end
	for _, recovery := range c.Recoveries {
		end = max(end, recovery.At)
	}
	for _, submission := range c.Submissions {
		c.checkQueueProgress(submission)
	}
	releases := c.listNewestTermReleases()
	for index, release := range releases {
		gap := span{release.At, end}
		if index+1 < len(releases) {
			gap.end = releases[index+1].At
		}
		if !release.Term.IsZero() && release.Round < c.Run.PreloadedRounds+uint64(c.Run.LiveRoundCount) {
			c.checkReleaseGap(release, gap)
		}
	}
	for _, released := range c.roundList {
		if window := (span{released.At, released.At.Add(c.getLivenessLimit())}); window.end < min(end, released.certifiedAt) && c.isCertificateDue(released, window) {
			c.addViolation(promiseAcknowledgement, c.nodes[released.Node], released.Round, window.end,
				"no certificate %v after the release, although the publisher and a quorum were healthy", c.getLivenessLimit())
		}
	}
}

// checkQueueProgress verifies that a publisher that took a submission acknowledges some data while it
// releases the next rounds of its term, if all rounds of that term are sealed and certified at once.
func (c *checker) checkQueueProgress(submission history.Submission) {
	if submission.Outcome != "not_certified" && submission.Outcome != history.OutcomeTimeout {
		return
	}
	var term round.Term
	roundCount := 0
	for _, started := range c.Terms {
		if started.Node == submission.Node && started.At <= submission.At {
			term = started.Term
		}
	}
	for _, released := range c.roundList {
		if released.Term != term || !term.IsSealing() {
			continue
		}
		period := span{submission.At, released.At.Add(c.Run.Interval)}
		if max(released.sealedAt, released.certifiedAt) > period.end || released.isEquivocated() {
			return
		}
		// Long submissions share the rounds with fragments, and may all end late.
		if released.At > submission.At && len(released.Fragments) == 0 {
			roundCount++
		}
		if roundCount > livenessRoundCount {
			if c.hasHealthyLeader(period) && c.canPublish(period) && !c.hasAcknowledgement(period) {
				c.addViolation(promiseAcknowledgement, c.nodes[submission.Node], released.Round, period.end,
					"acknowledged nothing during %d sealed and certified rounds", roundCount)
			}
			return
		}
	}
}

func (m *model) hasAcknowledgement(period span) bool {
	return slices.ContainsFunc(m.Submissions, func(submission history.Submission) bool {
		return submission.Outcome == history.OutcomeOK && period.start <= submission.End && submission.End <= period.end
	})
}

// listNewestTermReleases returns m.Releases without those that follow a release of
// a higher term. Such a release extends no chain, so it neither ends nor starts a gap.
func (m *model) listNewestTermReleases() (releases []history.Release) {
	for _, release := range m.Releases {
		if len(releases) == 0 || release.Term.Compare(releases[len(releases)-1].Term) >= 0 {
			releases = append(releases, release)
		}
	}
	return releases
}

func (c *checker) checkReleaseGap(last history.Release, gap span) {
	limit := c.getLivenessLimit() + takeoverRoundCount*c.roundTime
	for start := gap.start; start.Add(limit) <= gap.end; start = start.Add(c.roundTime / 2) {
		window := span{start, start.Add(limit)}
		if c.canPublish(window) {
			c.addViolation(promiseAcknowledgement, nil, last.Round+1, window.end, "no round was released for %v, although a publisher and a quorum were healthy", limit)
			return
		}
	}
}

func (m *model) isCertificateDue(released *roundModel, window span) bool {
	isTermOver := slices.ContainsFunc(m.Terms, func(term history.Term) bool {
		return term.At <= window.end && (term.Term.Compare(released.Term) > 0 || term.IsEnd && term.Term == released.Term)
	})
	return !released.Term.IsZero() && released.Behavior == scenario.ReleaseHonest && !isTermOver && m.isRetained(released, window.end) &&
		m.nodes[released.Node].isHealthy(window) && m.countHealthyVoters(window).isMajority()
}

// canPublish reports whether a publisher could have or win a term, and certify rounds, throughout period.
func (m *model) canPublish(period span) bool {
	return m.canElect(period) || m.hasHealthyLeader(period) && m.countHealthyVoters(period).isMajority()
}

// hasHealthyLeader reports whether one process held the newest term, and was healthy, throughout period.
func (m *model) hasHealthyLeader(period span) bool {
	newest := m.findNewestTerm(period.end)
	leader := m.nodes[newest.Node]
	return !newest.Term.IsZero() && !newest.IsEnd && newest.At <= period.start && leader.isHealthy(period) &&
		leader.findLastFault(period.end, scenario.ActionStart) <= newest.At
}

// findNewestTerm returns the last start or end, by until, of the highest term.
func (m *model) findNewestTerm(until history.Time) (newest history.Term) {
	for _, term := range m.Terms {
		if term.At <= until && term.Term.Compare(newest.Term) >= 0 {
			newest = term
		}
	}
	return newest
}

// canElect reports whether a publisher and more than three fifths of the voters were healthy throughout period.
func (m *model) canElect(period span) bool {
	voters := m.countHealthyVoters(period)
	return 5*voters.matching > 3*voters.total &&
		slices.ContainsFunc(m.nodes, func(node *nodeModel) bool { return node.isPublisher() && node.isHealthy(period) })
}

// countHealthyVoters is surveyVoters, but counts none if they have fewer than 64 columns among them.
func (m *model) countHealthyVoters(period span) fraction {
	voters, columns := m.surveyVoters(period)
	if columns.Len() < round.DataColumnCount {
		voters.matching = 0
	}
	return voters
}

// surveyVoters counts the voters that were honest and healthy throughout period, and returns their columns.
// Unless all were, a member that lost its disk counts only once a later certificate shows that it could recover.
func (m *model) surveyVoters(period span) (voters fraction, columns round.ColumnSet) {
	recoveredAt := minTime
	for _, certificate := range m.Certificates {
		if certificate.At <= period.start && !m.isDelayedByPause(certificate) {
			recoveredAt = certificate.At
		}
	}
	isWorking := func(node *nodeModel) bool { return node.isHonest() && node.isHealthy(period) }
	isComplete := !slices.ContainsFunc(m.nodes, func(node *nodeModel) bool { return node.isVoter() && !isWorking(node) })
	for _, node := range m.nodes {
		lostAt, recovery := node.findLastDiskLoss(period.end), span{recoveredAt.Add(-m.roundTime), recoveredAt}
		canVote := isComplete || lostAt == minTime && !node.IsAbsent || lostAt < recovery.start && node.isHealthy(recovery)
		switch {
		case node.IsUnregistered && node.isRegistered(span{period.end, period.end}):
			// The committee with this node may or may not be the acting one.
			if !canVote || !isWorking(node) {
				voters.total++
			}
		case !node.isVoter():
		case canVote && isWorking(node):
			voters, columns = fraction{voters.matching + 1, voters.total + 1}, columns.Union(node.getColumns(node.GroupCount))
		default:
			voters.total++
		}
	}
	return voters, columns
}

// isDelayedByPause reports whether a publisher formed a certificate as it resumed. Its receipts then precede the pause.
func (m *model) isDelayedByPause(certificate history.Certificate) bool {
	resumedAt := m.nodes[certificate.Node].findLastFault(certificate.At, scenario.ActionResume)
	return certificate.At <= resumedAt.Add(storageTime)
}
