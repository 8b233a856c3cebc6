package checkpoint

import (
	"cmp"
	"encoding/binary"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// PositionBytes is the size of an encoded Position.
const PositionBytes = round.TermBytes + 8 + 8

// Position orders checkpoints, by its fields in turn. The zero value is below that of every elected term.
type Position struct {
	Term     round.Term
	Round    round.Number
	Revision uint64
}

// GetPosition returns the position of c, or the zero value if c is nil.
func (c *Checkpoint) GetPosition() Position {
	if c == nil {
		return Position{}
	}
	return Position{Term: c.Term, Round: c.Round.Number, Revision: c.Revision}
}

// IsNewerThan reports whether p is higher than other.
func (p Position) IsNewerThan(other Position) bool {
	return cmp.Or(p.Term.Compare(other.Term), p.compareLength(other)) > 0
}

// IsLongerThan is IsNewerThan without the terms.
func (p Position) IsLongerThan(other Position) bool { return p.compareLength(other) > 0 }

func (p Position) compareLength(other Position) int {
	return cmp.Or(cmp.Compare(p.Round, other.Round), cmp.Compare(p.Revision, other.Revision))
}

// Encode returns Term, Round and Revision with big-endian integers, or nil for the zero value.
func (p Position) Encode() []byte {
	if p == (Position{}) {
		return nil
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(p.Term.Encode(), p.Round), p.Revision)
}

// DecodePosition returns the zero value unless encoded has PositionBytes.
func DecodePosition(encoded []byte) Position {
	if len(encoded) != PositionBytes {
		return Position{}
	}
	numbers := encoded[round.TermBytes:]
	return Position{
		Term:  round.DecodeTerm(encoded[:round.TermBytes]),
		Round: binary.BigEndian.Uint64(numbers), Revision: binary.BigEndian.Uint64(numbers[8:]),
	}
}
