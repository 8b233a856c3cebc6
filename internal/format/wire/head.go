package wire

import (
	"errors"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func init() { register[ChainHead](13) }

func (*ChainHead) isControl() {}

// Validate implements Message.
func (m *ChainHead) Validate() error {
	if m.Round == 0 {
		return checkLength("term", m.Term, 0)
	}
	return errors.Join(checkLength("term", m.Term, round.TermBytes), checkRange("round", m.Round, 1, maxRound))
}
