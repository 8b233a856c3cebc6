package retention

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// holdPageRounds bounds the rounds that one job lists.
const holdPageRounds = 4096

// hold is a counted round whose seal or receipts a node awaits. Neither that round nor a later one
// begins to age meanwhile, because a publisher could otherwise withhold them for most of a window.
type hold struct {
	Round round.Number
	// StartedAt is a state.Uptime, and CommittedRound is that of the node's proof at that time.
	StartedAt      time.Duration
	CommittedRound round.Number
}

// verdictCheck is the state of the search for a hold.
type verdictCheck struct {
	// No round up to checkedRound causes a hold.
	checkedRound round.Number
	isChecking   bool
}

// getCheckedRound returns the highest round that may age.
func (m *Maintainer) getCheckedRound() round.Number {
	return max(m.checkedRound, m.state.Ages.getNewestRound())
}

func (m *Maintainer) recordAcceptance(number round.Number) {
	if number == m.getCheckedRound()+1 {
		m.checkedRound = number
		m.updateAges()
	}
	m.checkVerdicts()
}

// checkVerdicts lets the decided rounds age, up to the first that is being confirmed or causes a hold.
func (m *Maintainer) checkVerdicts() {
	committed, first := m.getCommitted(), m.getCheckedRound()+1
	if m.state.Hold.Round < first {
		m.state.Hold = hold{}
	}
	if !m.isLoaded || m.isChecking || committed == nil || committed.Round.Number < first {
		return
	}
	first = max(first, m.status.OldestRound)
	last := min(committed.Round.Number, first+holdPageRounds)
	for id := range m.context.ActiveRounds {
		if id.Number >= first && committed.CountsRound(id.Number) {
			last = min(last, id.Number-1)
		}
	}
	if last < first && first <= committed.Round.Number {
		return
	}
	m.isChecking = true
	var listed []store.Round
	m.context.RunFunction(core.QueueRead, func(resources core.Resources) {
		listed, _ = resources.Store.ListRounds(first, last) // An unreadable round causes no hold.
	}, func() {
		m.isChecking, m.checkedRound = false, last
		for _, stored := range listed {
			if committed.CountsRound(stored.Number) && isAwaitingEvidence(stored) {
				m.holdRound(stored.Number, committed.Round.Number)
				break
			}
		}
		if m.updateAges(); m.checkedRound >= last {
			m.checkVerdicts()
		}
	})
}

func isAwaitingEvidence(stored store.Round) (isAwaiting bool) {
	for _, variant := range stored.Variants {
		isAwaiting = isAwaiting || !variant.SampledAt.IsZero() && !variant.IsAccepted && !variant.IsSuperseded
	}
	return isAwaiting && !stored.IsEquivocated()
}

// holdRound starts or continues a hold. That ends after a window, since a lost round would otherwise stop all expiry.
func (m *Maintainer) holdRound(number, committedRound round.Number) {
	current := &m.state.Hold
	if current.Round != number {
		*current = hold{Round: number, StartedAt: m.state.Uptime, CommittedRound: committedRound}
	}
	if m.checkedRound = number - 1; m.state.Uptime-current.StartedAt >= m.state.Window {
		m.checkedRound = current.CommittedRound
	}
}

func (m *Maintainer) listHoldProblems() []health.Problem {
	current := m.state.Hold
	if current.Round <= m.getCheckedRound() || m.state.Uptime-current.StartedAt < max(getStepDuration(m.state.Window), health.GetStallTimeout(m.context.Config.Interval)) {
		return nil
	}
	return []health.Problem{health.RoundsNotSealed.NewProblem("Round %d is committed, but this node has not obtained its seal and receipts. "+
		"While most voters lack them, the later rounds do not age, so the stores will exceed the retention window.", current.Round).
		WithRemedy("Tell the cooperative, which must start a publisher that seals the round, and rotate the key of one that does not.")}
}
