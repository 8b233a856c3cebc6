// Package coverage turns spot checks of custodians into counts per column. A
// spot check reads one cell of a retained round from one custodian and verifies
// it against the round's header. Members and clients share these rules.
package coverage

import (
	"math/rand/v2"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// settleRoundCount is the age, in intervals, from which a custodian must have a round.
const settleRoundCount = 3

// Outcome is the result of a spot check.
type Outcome string

// The outcomes.
const (
	// OutcomeNone says nothing about the custodian.
	OutcomeNone Outcome = ""
	// OutcomePassed is a cell that matches the header.
	OutcomePassed Outcome = "passed"
	// OutcomeBackfilling is the answer that the custodian lacks the column.
	OutcomeBackfilling Outcome = "backfilling"
	// OutcomeRefused is the answer that an advertised column of a retained round is
	// not custodied, unknown or expired.
	OutcomeRefused Outcome = "refused"
	// OutcomeInvalid is a reply that no correct node sends, such as a wrong cell.
	OutcomeInvalid Outcome = "invalid"
	// OutcomeSilent is no answer from a custodian that is up.
	OutcomeSilent Outcome = "silent"
	// OutcomeUnreachable is a custodian that is down or cut off.
	OutcomeUnreachable Outcome = "unreachable"
)

// ListFailureOutcomes returns the outcomes that count against a custodian.
func ListFailureOutcomes() []Outcome {
	return []Outcome{OutcomeInvalid, OutcomeRefused, OutcomeBackfilling, OutcomeSilent, OutcomeUnreachable}
}

// IsDataFailure reports whether a custodian was up and did not supply the cell.
func (o Outcome) IsDataFailure() bool {
	return o != OutcomeNone && o != OutcomePassed && o != OutcomeUnreachable
}

// ClassifyReply returns the outcome of a check that ended with status.
func ClassifyReply(status wire.ColumnStatus, hasValidCell bool) Outcome {
	switch {
	case status == wire.ColumnStatus_COLUMN_STATUS_SERVED && hasValidCell:
		return OutcomePassed
	case status == wire.ColumnStatus_COLUMN_STATUS_SERVED:
		return OutcomeInvalid
	case status == wire.ColumnStatus_COLUMN_STATUS_BACKFILLING:
		return OutcomeBackfilling
	default:
		// An auditor stays far below the request limits, so "throttled" is a refusal too.
		return OutcomeRefused
	}
}

// Cell is the position that a spot check reads.
type Cell struct {
	Round  round.Number `json:"round"`
	Column int          `json:"column"`
	Row    int          `json:"row"`
}

// DrawCell returns a random cell that custodian advertises in a round with rows.
func DrawCell(random *rand.Rand, custodian *membership.Record, header *round.Header) Cell {
	columns := custodian.GetColumns(header.Number).List()
	return Cell{Round: header.Number, Column: columns[random.IntN(len(columns))], Row: random.IntN(header.RowCount())}
}

// GetRows returns the cell's row as a range.
func (c Cell) GetRows() round.RowRange { return round.RowRange{First: c.Row, Count: 1} }

// GetLastSettledRound returns the highest round that every custodian must have, or 0, given the newest round and its age.
func GetLastSettledRound(interval time.Duration, newest round.Number, newestAge time.Duration) round.Number {
	elapsedCount := uint64(max(0, newestAge) / interval)
	return newest - min(newest, settleRoundCount-min(settleRoundCount, elapsedCount))
}
