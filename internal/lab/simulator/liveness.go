package simulator

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol/backfill"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// This file checks, at the end of a run, what must have happened.

const (
	// stallIntervals is how many round intervals the nodes may go without
	// progress, which covers the longest backoff of a dial or a retry.
	stallIntervals = 15
	// rebuildIntervals and custodyIntervals are the deadlines of promises 4 and 5.
	rebuildIntervals = 2
	custodyIntervals = 1
)

// debt is something that a node owes for a round that is obtainable.
type debt struct {
	node           *nodeState
	number         round.Number
	missingColumns round.ColumnSet
}

// getRetainedRounds returns the range of released rounds inside the window.
func (s *simulation) getRetainedRounds() (oldest, newest round.Number) {
	newest = s.engine.GetNewestID().Number
	return newest - min(newest, s.plan.RetentionRounds) + 1, newest
}

func (s *simulation) isEquivocated(number round.Number) bool {
	return number > s.plan.PreloadedRounds && s.plan.Rounds[number-s.plan.PreloadedRounds-1].CountVariants() > 1
}

// checkLiveness runs on, without new rounds or faults, for as long as the nodes
// make progress on their debts, and reports the debts that remain.
func (s *simulation) checkLiveness(advance func(time.Duration) error) error {
	for _, node := range s.nodes {
		if node.joinedRound > 1 {
			node.Inject(backfill.VerdictRequested{Number: node.joinedRound - 1})
		}
	}
	debts := s.listDebts()
	for lowest, idleCount := countItems(debts), 0; len(debts) > 0 && idleCount < stallIntervals; idleCount++ {
		if err := advance(s.plan.Interval); err != nil {
			return err
		}
		if debts = s.listDebts(); countItems(debts) < lowest {
			lowest, idleCount = countItems(debts), 0
		}
	}
	for _, owed := range debts {
		if owed.missingColumns.IsEmpty() {
			owed.node.addViolation(1, owed.number, "never accepted, although the data is obtainable")
		} else {
			owed.node.addViolation(3, owed.number, "never obtained %d columns, column %d among them, although the data is obtainable",
				owed.missingColumns.Len(), owed.missingColumns.List()[0])
		}
	}
	for _, release := range s.history.Releases {
		if oldest, _ := s.getRetainedRounds(); release.Round >= oldest {
			s.checkRecovery(release)
			s.checkDeadlines(release)
		}
	}
	return nil
}

func countItems(debts []debt) (count int) {
	for _, owed := range debts {
		count += 1 + owed.missingColumns.Len()
	}
	return count
}

func getRoundID(release history.Release) round.ID {
	return round.ID{Number: release.Round, Hash: release.HeaderHash}
}

// isObtainable reports whether reachable honest nodes hold enough intact columns
// to rebuild a round.
func (s *simulation) isObtainable(release history.Release) bool {
	isWithheld := (release.Behavior == scenario.ReleaseWithhold || release.Behavior == scenario.ReleaseSelective) &&
		(release.RevealAt == 0 || release.RevealAt > convertTime(s.engine.Now()))
	var columns round.ColumnSet
	for _, node := range s.nodes {
		if node.isHonest() && node.isReachable() && (!node.IsPublisher || !isWithheld) {
			columns = columns.Union(node.listIntactColumns(getRoundID(release)))
		}
		if columns.Len() >= round.DataColumnCount {
			return true
		}
	}
	return false
}

func (n *nodeState) listIntactColumns(id round.ID) round.ColumnSet {
	stored := n.getStoredVariant(id)
	return stored.Columns.Subtract(n.Store.ListDamaged(id))
}

func (s *simulation) listDebts() (debts []debt) {
	oldest, _ := s.getRetainedRounds()
	for _, release := range s.history.Releases {
		if release.Round < oldest || !s.isObtainable(release) {
			continue
		}
		for _, node := range s.nodes {
			if !node.isHonest() || !node.isReachable() || node.isDiskFull {
				continue
			}
			stored := node.getStoredVariant(getRoundID(release))
			missing := node.getPromisedColumns(release.Round).Subtract(stored.Columns)
			isVerdictDue := release.Round+1 >= node.joinedRound && !s.isEquivocated(release.Round)
			if !missing.IsEmpty() || isVerdictDue && !stored.IsAccepted {
				debts = append(debts, debt{node, release.Round, missing})
			}
		}
	}
	return debts
}

// findFirstAcceptance returns when an honest member first accepted a round, or 0.
func (s *simulation) findFirstAcceptance(id round.ID) (first time.Duration) {
	for _, node := range s.nodes {
		if trace := node.traces[id]; node.isHonestMember() && trace != nil && trace.acceptedAt > 0 && (first == 0 || trace.acceptedAt < first) {
			first = trace.acceptedAt
		}
	}
	return first
}

// checkRecovery checks promise 5: an accepted round of an honest publisher is
// obtainable if half of the custodians of each column are up.
func (s *simulation) checkRecovery(release history.Release) {
	isAccepted := release.Round <= s.plan.PreloadedRounds || s.findFirstAcceptance(getRoundID(release)) > 0
	if release.Behavior != scenario.ReleaseHonest || !isAccepted || s.isObtainable(release) {
		return
	}
	var surplus [round.ColumnCount]int
	for _, node := range s.nodes {
		for column := range node.getPromisedColumns(release.Round).All() {
			if surplus[column]--; node.isHonest() && node.isReachable() {
				surplus[column] += 2
			}
		}
	}
	for _, count := range surplus {
		if count < 0 {
			return
		}
	}
	s.nodes[scenario.PublisherIndex].addViolation(5, release.Round, "fewer than %d columns remain on honest nodes", round.DataColumnCount)
}

// checkDeadlines checks that the custodians that no fault hit stored their
// columns in time: after the first acceptance, and after a full-custody node
// stored half of the columns.
func (s *simulation) checkDeadlines(release history.Release) {
	id := getRoundID(release)
	check := func(promise int, start time.Duration, intervalCount int, cause string) {
		limit := time.Duration(intervalCount) * s.plan.Interval
		for _, node := range s.nodes {
			if start == 0 || node.isDisturbed || !node.isHonest() || node.IsPublisher {
				continue
			}
			if storedAt := node.getTrace(id).storedAt; storedAt == 0 && s.engine.Now()-start > limit {
				node.addViolation(promise, id.Number, "never stored its columns after %s", cause)
			} else if storedAt-start > limit {
				node.addViolation(promise, id.Number, "stored its columns %v after %s, expected at most %v", (storedAt - start).Round(time.Millisecond), cause, limit)
			}
		}
	}
	if release.Round <= s.plan.PreloadedRounds {
		return
	}
	if release.Behavior == scenario.ReleaseHonest {
		check(5, s.findFirstAcceptance(id), custodyIntervals, "the first acceptance")
	}
	check(4, s.findRebuildStart(id), rebuildIntervals, "a full-custody node had 64 columns")
}

// findRebuildStart returns when an undisturbed full-custody node first had 64
// chunks of every stripe, or 0.
func (s *simulation) findRebuildStart(id round.ID) (first time.Duration) {
	for _, node := range s.listUndisturbed(scenario.RoleFull) {
		received, readyRowCount := make([]round.ColumnSet, round.RowCountLimit), 0
		for _, chunk := range node.getTrace(id).chunks {
			for row := chunk.firstRow; row < chunk.firstRow+chunk.rowCount; row++ {
				if !received[row].Has(int(chunk.column)) {
					if received[row].Add(int(chunk.column)); received[row].Len() == round.DataColumnCount {
						readyRowCount++
					}
				}
			}
			if readyRowCount == s.plan.RowCount && (first == 0 || chunk.arrivedAt < first) {
				first = chunk.arrivedAt
			}
		}
	}
	return first
}
