package retention

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

const (
	// pollPeriod is how often a poll continues.
	pollPeriod = 500 * time.Millisecond
	// A poll dials dialsPerStep voters in a step, with a period between these bounds. It thus ends within 1/16 of a step.
	dialsPerStep                 = 16 * membership.MaxCommitteeSize
	minDialPeriod, maxDialPeriod = pollPeriod / 8, 2 * time.Second
	// pollTimeout is how long a poll waits for reports after its last dial.
	pollTimeout = 5 * time.Second
	// The pause between successive polls doubles up to one step, or to maxPauseIntervals if those are longer.
	maxPauseIntervals = 16
	// minSuspension is the least advance of the wall clock beyond the monotonic one that causes a poll.
	minSuspension = time.Second
)

// poller is the state with which a voter asks the others for their ages. It adopts those that a quorum
// reports, and so regains the time in which it was down.
type poller struct {
	// isPollDue is set if a quorum may have measured more than this node.
	isPollDue bool
	// poll is nil between polls.
	poll                  *poll
	nextPollAt, pollPause time.Duration
	// quorumExpirable is the highest round that a quorum called a window old in the last poll, or 0.
	quorumExpirable round.Number
	// claimedPrunedRound is the last wire.MarksRequest.PrunedRound.
	claimedPrunedRound round.Number
}

type poll struct {
	// undialed holds the voters that this poll has yet to dial, and isUnasked those that have no request yet.
	undialed               []identity.NodeID
	isUnasked              map[identity.NodeID]bool
	lastDialAt, nextDialAt time.Duration
	// pendingCount is the number of requests without a report.
	pendingCount int
	// reports has a nil element for each such request.
	reports map[identity.NodeID]*report
	// checkedPrunedRound is the highest round for which adoptPrunedRound has started a job.
	checkedPrunedRound round.Number
	hasRequestedProof  bool
}

// report is a wire.AgesReport as of receivedAt, a result of readUptimeClock.
type report struct {
	measurement
	receivedAt  time.Duration
	prunedRound round.Number
}

// getNoiseStepCount returns by how much the ages of voters differ without a fault, since they get a proof at different times.
func (m *Maintainer) getNoiseStepCount() int {
	return 2 + int(2*m.context.Config.Interval/getStepDuration(m.state.Window))
}

// pollIfBehind makes a poll due if marks show that this node has missed time or rounds. A running poll will make up for that.
func (m *Maintainer) pollIfBehind(marks checkpoint.Marks) {
	m.isPollDue = m.isPollDue || m.poll == nil && m.state.Ages.lagsBehind(marks, m.getNoiseStepCount())
}

// listVoters returns the voters of this node's proof, or nil if this node is not among them or has no valid ages.
func (m *Maintainer) listVoters() []identity.NodeID {
	proven := getProven(m.context)
	if !m.isLoaded || m.isLaunchPending() || proven == nil || proven.PrecedesLaunch(m.context.Config.Parameters) ||
		m.context.Config.IsPublisher || !m.context.Proof.Committee.HasSeat(m.context.Config.NodeID) {
		return nil
	}
	return m.context.Proof.Committee.ListVoters(m.context.Directory)
}

func (m *Maintainer) startPollIfDue() {
	if !m.isPollDue || m.poll != nil || m.context.Now < m.nextPollAt {
		return
	}
	others := slices.DeleteFunc(m.listVoters(), func(id identity.NodeID) bool { return id == m.context.Config.NodeID })
	if len(others) == 0 {
		return
	}
	// Voters that start together must not all dial the same ones first.
	m.context.Random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	m.isPollDue, m.poll = false, &poll{
		undialed: others, isUnasked: map[identity.NodeID]bool{}, reports: map[identity.NodeID]*report{}, lastDialAt: m.context.Now,
	}
	for _, id := range others {
		m.poll.isUnasked[id] = true
		m.requestAges(id)
	}
	m.continuePoll(m.poll)
}

// getDialPeriod spreads the dials, which would double the handshakes of a network that has just restarted.
// Only a publisher that awaits the first floor needs the result soon.
func (m *Maintainer) getDialPeriod() time.Duration {
	if m.claimedPrunedRound > 0 && m.lacksFirstFloor() {
		return minDialPeriod
	}
	return min(max(minDialPeriod, getStepDuration(m.state.Window)/dialsPerStep), maxDialPeriod)
}

// continuePoll dials the next voters, and ends current once all have answered or timed out.
func (m *Maintainer) continuePoll(current *poll) {
	if m.poll != current {
		return
	}
	for now := m.context.Now; len(current.undialed) > 0; current.undialed = current.undialed[1:] {
		if record := m.context.Directory.GetRecord(current.undialed[0]); record != nil && current.isUnasked[record.NodeID] {
			if current.nextDialAt >= now+pollPeriod {
				break
			}
			m.context.Peers.Connect(record)
			current.lastDialAt, current.nextDialAt = now, max(now, current.nextDialAt)+m.getDialPeriod()
		}
	}
	if len(current.undialed) == 0 {
		m.adoptAges()
		m.adoptPrunedRound()
	}
	// Even a complete poll stays open for a while, since the proof of the reported rounds may be on its way.
	if m.context.Now-current.lastDialAt < pollTimeout {
		m.context.After(pollPeriod, func() { m.continuePoll(current) })
	} else {
		m.finishPoll()
	}
}

// requestAges asks peer, if it is connected and the current poll has yet to ask it.
func (m *Maintainer) requestAges(peer identity.NodeID) {
	if m.poll != nil && m.poll.isUnasked[peer] && m.context.Peers.Get(peer) != nil {
		delete(m.poll.isUnasked, peer)
		m.poll.reports[peer] = nil
		m.poll.pendingCount++
		m.context.Send(peer, &wire.AgesRequest{})
	}
}

func (m *Maintainer) sendAges(peer identity.NodeID) {
	if !m.isLoaded || m.isLaunchPending() || m.context.Directory.GetRecord(peer) == nil {
		return
	}
	m.updateAges()
	message := new(m.state.getMeasurement()).encode()
	message.BaseVersion, message.LaunchVersion, message.PrunedRound = m.state.BaseVersion, m.state.LaunchVersion, m.getPrunedRound()
	m.context.Send(peer, message)
}

func (m *Maintainer) handleAges(peer identity.NodeID, message *wire.AgesReport) {
	if m.poll == nil || message.BaseVersion != m.state.BaseVersion || message.LaunchVersion != m.state.LaunchVersion {
		return
	}
	measured, ok := decodeMeasurement(message, getStepDuration(m.state.Window))
	if earlier, isAsked := m.poll.reports[peer]; !ok || !isAsked || earlier != nil {
		return
	}
	m.poll.reports[peer] = &report{measurement: measured, receivedAt: m.readUptimeClock(), prunedRound: message.PrunedRound}
	if m.poll.pendingCount--; m.poll.pendingCount == 0 && len(m.poll.undialed) == 0 {
		m.adoptAges()
	}
}

// listReports returns copies of the voters' reports as of now, the first of which is this node's.
func (m *Maintainer) listReports(voters []identity.NodeID) []*report {
	m.updateAges()
	reports := []*report{{measurement: m.state.getMeasurement(), prunedRound: m.getPrunedRound()}}
	for _, id := range voters {
		if received := m.poll.reports[id]; received != nil {
			current := *received
			current.advance(m.updatedAt - received.receivedAt)
			reports = append(reports, &current)
		}
	}
	return reports
}

// adoptAges raises this node's ages to those that a quorum has reported.
func (m *Maintainer) adoptAges() {
	if m.poll == nil {
		return
	}
	voters := m.listVoters()
	reports, quorum := m.listReports(voters), membership.GetQuorum(len(voters))
	if len(voters) == 0 || len(reports) < quorum {
		return
	}
	// Admission relies on a voter having the proof of every round that it ages.
	last, newestRounds, measurements := m.getCommitted().Round.Number, []round.Number{}, []*measurement{}
	for _, current := range reports {
		newestRounds, measurements = append(newestRounds, current.ages.getNewestRound()), append(measurements, &current.measurement)
		current.ages.truncate(last)
	}
	if selectHighest(newestRounds, quorum) > last && !m.poll.hasRequestedProof {
		m.poll.hasRequestedProof = true
		m.RequestProof(identity.NodeID{})
	}
	own, combined := m.state.getMeasurement(), combineMeasurements(measurements, quorum)
	ownSum := own.sumAges()
	own.setPhase(combined.phase)
	for index, number := range combined.ages {
		own.ages[index] = max(own.ages[index], number)
	}
	if own.sumAges() > ownSum {
		m.state.setMeasurement(own)
	}
}

// finishPoll makes another poll due if the voters that are ahead of this node form a quorum with the silent ones.
func (m *Maintainer) finishPoll() {
	voters := m.listVoters()
	reports, quorum := m.listReports(voters), membership.GetQuorum(len(voters))
	aheadCount, expirableRounds := len(voters)-len(reports), []round.Number{}
	for _, current := range reports {
		expirableRounds = append(expirableRounds, current.ages.getRound(stepsPerWindow))
		if m.state.Ages.lagsBehind(current.ages.getMarks(), m.getNoiseStepCount()) {
			aheadCount++
		}
	}
	if m.poll, m.quorumExpirable = nil, 0; len(reports) >= quorum {
		m.quorumExpirable = selectHighest(expirableRounds, quorum)
	}
	if m.isPollDue = m.isPollDue || len(voters) == 0 || aheadCount >= quorum; m.isPollDue {
		interval := m.context.Config.Interval
		m.pollPause = min(max(2*m.pollPause, interval), max(getStepDuration(m.state.Window), maxPauseIntervals*interval))
	} else {
		m.pollPause = 0
	}
	m.nextPollAt = m.context.Now + m.pollPause
}

// discardReports forgets what other voters have said about round numbers that may be used again.
func (m *Maintainer) discardReports() { m.poller = poller{isPollDue: m.isPollDue || m.poll != nil} }
