package wire

import (
	"errors"
	"math"

	"github.com/cobalt-relay/colonnade/internal/round"
)

func init() {
	register[EquivocationEvidence](9)
	register[ColumnsAvailable](10)
	register[StripeRequest](11)
}

func (*EquivocationEvidence) isControl() {}
func (*ColumnsAvailable) isControl()     {}
func (*StripeRequest) isControl()        {}

// Validate implements Message.
func (*EquivocationEvidence) Validate() error { return nil }

// Validate implements Message.
func (m *ColumnsAvailable) Validate() error {
	return errors.Join(checkRange("round", m.Round, 1, maxRound), checkLength("columns", m.Columns, round.ColumnSetBytes))
}

// Validate implements Message.
func (m *StripeRequest) Validate() error {
	return errors.Join(checkRoundID(m.Round, m.HeaderHash), checkRange("request_id", m.RequestId, 1, math.MaxUint64),
		checkRange("stripe", m.Stripe, 0, round.RowCountLimit-1),
		checkRange("column count", round.DecodeColumnSet(m.Columns).Len(), 1, round.ColumnCount))
}
