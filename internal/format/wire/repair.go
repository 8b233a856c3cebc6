package wire

import (
	"errors"
	"math"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// MaxEquivocatedRounds bounds the rounds in an EquivocatedRounds message.
const MaxEquivocatedRounds = 64

func init() {
	register[EquivocationEvidence](9)
	register[StripeRequest](11)
	register[EquivocatedRounds](12)
}

func (*EquivocationEvidence) isControl() {}
func (*StripeRequest) isControl()        {}
func (*EquivocatedRounds) isControl()    {}

// Validate implements Message.
func (m *EquivocatedRounds) Validate() error {
	return checkRange("round count", len(m.Rounds), 1, MaxEquivocatedRounds)
}

// Validate implements Message.
func (*EquivocationEvidence) Validate() error { return nil }

// Validate implements Message.
func (m *StripeRequest) Validate() error {
	return errors.Join(checkRoundID(m.Round, m.HeaderHash), checkRange("request_id", m.RequestId, 1, math.MaxUint64),
		checkRange("stripe", m.Stripe, 0, round.RowCountLimit-1),
		checkRange("column count", round.DecodeColumnSet(m.Columns).Len(), 1, round.ColumnCount))
}
