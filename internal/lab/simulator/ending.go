package simulator

import (
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/checker"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol/backfill"
)

// This file lets the network finish its work after the plan's end, and records the result.

// stallIntervals is how many round intervals the nodes may go without
// progress, which covers the longest backoff of a dial or a retry.
const stallIntervals = 15

// minEndingInterval makes stallIntervals outlast the longest pause between the releases of an overloaded network.
const minEndingInterval = 2 * time.Second

func (s *simulation) getEndingInterval() time.Duration {
	return max(minEndingInterval, s.plan.Interval)
}

// getRetainedRounds returns the range of released rounds inside the window. The newest never expires.
func (s *simulation) getRetainedRounds() (oldest, newest round.Number) {
	oldest, newest = max(1, s.newestRound), s.newestRound
	windowStart := convertTime(s.engine.Now() - time.Duration(s.plan.RetentionRounds)*s.plan.Interval)
	for _, release := range s.history.Releases {
		// A later term may have reused the number of an older round.
		if release.Round < oldest && release.At > windowStart && s.history.GetRetentionStart(&release) > windowStart {
			oldest = release.Round
		}
	}
	return oldest, newest
}

// runEnding records the inventories and the final reads. A late round may be accepted or
// acknowledged during those reads, so it repeats both until they cover everything promised.
func (s *simulation) runEnding(advance func(time.Duration) error) error {
	for {
		if err := s.waitForLastRound(advance); err != nil {
			return err
		}
		if err := s.waitForStores(advance); err != nil {
			return err
		}
		coveredCount := s.countPromisedItems()
		if err := s.runFinalReads(advance); err != nil {
			return err
		}
		if s.countPromisedItems() == coveredCount {
			return nil
		}
	}
}

// countPromisedItems returns the number of acknowledged references and accepted headers.
func (s *simulation) countPromisedItems() int {
	s.collectRecords()
	isAcknowledged := map[round.Reference]bool{}
	for _, submission := range s.history.Submissions {
		if submission.Outcome == history.OutcomeOK {
			isAcknowledged[submission.Reference] = true
		}
	}
	isAccepted := map[round.Hash]bool{}
	for _, acceptance := range s.history.Acceptances {
		isAccepted[acceptance.HeaderHash] = true
	}
	return len(isAcknowledged) + len(isAccepted)
}

// waitForLastRound runs on until the last round, which faults may have postponed,
// is an interval old, or until releases have stalled.
func (s *simulation) waitForLastRound(advance func(time.Duration) error) error {
	for slices.ContainsFunc(s.nodes, func(node *nodeState) bool { return node.IsPublisher && node.isUp }) {
		var last history.Release
		if count := len(s.history.Releases); count > 0 {
			last = s.history.Releases[count-1]
		}
		releasedAt := s.releasedAt[last.GetID()]
		end := max(releasedAt, s.origin+s.plan.End) + stallIntervals*s.getEndingInterval()
		if last.Round == s.plan.GetLastRound() && !last.IsInterrupted {
			end = releasedAt + s.plan.Interval
		}
		if s.engine.Now() >= end {
			break
		}
		if err := advance(min(end-s.engine.Now(), s.plan.Interval)); err != nil {
			return err
		}
	}
	return nil
}

// waitForStores runs on, without new rounds or faults, for as long as the nodes
// gain columns or verdicts that they lack. The history then has their inventories.
func (s *simulation) waitForStores(advance func(time.Duration) error) error {
	for _, node := range s.nodes {
		if node.joinedRound > 1 {
			node.Inject(backfill.VerdictRequested{Number: node.joinedRound - 1})
		}
	}
	for lowest, idleCount := math.MaxInt, 0; ; idleCount++ {
		s.history.Inventories = nil
		for _, node := range s.nodes {
			s.history.Inventories = append(s.history.Inventories, node.takeInventory())
		}
		s.collectRecords()
		count := checker.CountOutstanding(s.history)
		if count < lowest {
			lowest, idleCount = count, 0
		}
		if count == 0 || idleCount == stallIntervals {
			return nil
		}
		if err := advance(s.plan.Interval); err != nil {
			return err
		}
	}
}

// collectRecords moves the nodes' records to the history, and sorts it.
func (s *simulation) collectRecords() {
	for _, node := range s.nodes {
		s.history.AddRecords(node.records...)
		node.records = nil
	}
	s.history.Sort()
}

func (n *nodeState) takeInventory() history.Inventory {
	s := n.simulation
	inventory := history.Inventory{
		At: convertTime(s.engine.Now()), Node: n.Index, FirstVerdictRound: max(n.joinedRound, 1) - 1,
	}
	oldest, _ := s.getRetainedRounds()
	for _, release := range s.history.Releases {
		if id := release.GetID(); id.Number >= oldest {
			stored := n.getStoredVariant(id)
			inventory.Rounds = append(inventory.Rounds, history.StoredRound{
				Round: id.Number, HeaderHash: id.Hash, HasHeader: stored.Hash == id.Hash,
				Intact:    history.Columns{ColumnSet: stored.Columns.Subtract(n.Store.ListDamaged(id))},
				Missing:   history.Columns{ColumnSet: n.getPromisedColumns(id.Number).Subtract(stored.Columns)},
				IsSampled: stored.IsAccepted || !stored.SampledAt.IsZero(), IsAccepted: stored.IsAccepted,
				IsCertified: stored.IsCertified,
			})
		}
	}
	return inventory
}

// recordDecodableRounds records when each full-custody node first had 64 chunks of every stripe of a round.
func (s *simulation) recordDecodableRounds() {
	for _, node := range s.nodes {
		if node.planned.Role != scenario.RoleFull {
			continue
		}
		for _, release := range s.history.Releases {
			if at := node.getTrace(release.GetID()).findDecodableTime(release.RowCount); at > 0 {
				node.addRecord(&history.Record{Decodable: history.NewTransition(release.GetID(), node.Index, convertTime(at))})
			}
		}
	}
}

// findDecodableTime returns 0 unless each of rowCount rows arrived in 64 columns.
func (t *roundTrace) findDecodableTime(rowCount int) time.Duration {
	received, readyRowCount := make([]round.ColumnSet, round.RowCountLimit), 0
	for _, chunk := range t.chunks {
		for row := chunk.firstRow; row < chunk.firstRow+chunk.rowCount; row++ {
			if !received[row].Has(int(chunk.column)) && received[row].Len() == round.DataColumnCount-1 {
				readyRowCount++
			}
			received[row].Add(int(chunk.column))
		}
		if rowCount > 0 && readyRowCount == rowCount {
			return chunk.arrivedAt
		}
	}
	return 0
}
