package wire

import (
	"errors"
	"iter"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// MaxQueriedRounds bounds the rounds of a ColumnsQuery or ColumnsAvailable.
const MaxQueriedRounds = 1024

func init() {
	register[ColumnsAvailable](10)
	register[ColumnsQuery](15)
}

func (*ColumnsAvailable) isControl() {}
func (*ColumnsQuery) isControl()     {}

// NewColumnsQuery returns the query for those of columns that round first+i lacks
// according to missing[i]. At least one round must lack one.
func NewColumnsQuery(first round.Number, missing []round.ColumnSet, columns round.ColumnSet) *ColumnsQuery {
	for ; missing[0].Intersect(columns).IsEmpty(); first++ {
		missing = missing[1:]
	}
	for missing[len(missing)-1].Intersect(columns).IsEmpty() {
		missing = missing[:len(missing)-1]
	}
	m := &ColumnsQuery{FirstRound: first, RoundCount: uint32(len(missing)), Columns: columns.Encode(), Missing: make([]byte, (len(missing)*columns.Len()+7)/8)}
	bit := 0
	for _, lacked := range missing {
		for column := range columns.All() {
			if lacked.Has(column) {
				m.Missing[bit/8] |= 1 << (bit % 8)
			}
			bit++
		}
	}
	return m
}

// GetLastRound returns the last round of the query.
func (m *ColumnsQuery) GetLastRound() round.Number { return m.FirstRound + uint64(m.RoundCount) - 1 }

// GetMissingColumns returns the columns that the sender lacks of one of the query's rounds.
func (m *ColumnsQuery) GetMissingColumns(number round.Number) (missing round.ColumnSet) {
	columns := round.DecodeColumnSet(m.Columns)
	bit := int(number-m.FirstRound) * columns.Len()
	for column := range columns.All() {
		if m.Missing[bit/8]>>(bit%8)&1 == 1 {
			missing.Add(column)
		}
		bit++
	}
	return missing
}

// Validate implements Message.
func (m *ColumnsQuery) Validate() error {
	return errors.Join(checkRange("first_round", m.FirstRound, 1, maxRound), checkRange("round_count", m.RoundCount, 1, MaxQueriedRounds),
		checkLength("missing", m.Missing, (int(m.RoundCount)*round.DecodeColumnSet(m.Columns).Len()+7)/8))
}

// AddRound announces columns, if there are any, of a round from m.Round on.
func (m *ColumnsAvailable) AddRound(number round.Number, columns round.ColumnSet) {
	if bit := int(number - m.Round); !columns.IsEmpty() {
		m.Rounds = slices.Concat(m.Rounds, make([]byte, max(0, bit/8+1-len(m.Rounds))))
		m.Rounds[bit/8] |= 1 << (bit % 8)
		m.Columns = columns.Union(round.DecodeColumnSet(m.Columns)).Encode()
	}
}

// IterateRounds yields the announced rounds.
func (m *ColumnsAvailable) IterateRounds() iter.Seq[round.Number] {
	return func(yield func(round.Number) bool) {
		for bit := range 8 * len(m.Rounds) {
			if m.Rounds[bit/8]>>(bit%8)&1 == 1 && !yield(m.Round+uint64(bit)) {
				return
			}
		}
	}
}

// Validate implements Message.
func (m *ColumnsAvailable) Validate() error {
	return errors.Join(checkRange("round", m.Round, 1, maxRound), checkRange("rounds", len(m.Rounds), 0, MaxQueriedRounds/8))
}
