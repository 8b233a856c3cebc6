package wire

import (
	"errors"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// MaxInventoryRounds bounds the rounds of an InventoryRequest or InventoryReply.
const MaxInventoryRounds = 4096

func init() {
	register[InventoryRequest](104)
	register[InventoryReply](105)
}

func (*InventoryRequest) isControl() {}
func (*InventoryReply) isControl()   {}

// Validate implements Message.
func (m *InventoryRequest) Validate() error {
	return errors.Join(checkRange("first_round", m.FirstRound, 1, maxRound),
		checkRange("round_count", m.RoundCount, 1, MaxInventoryRounds))
}

// Validate implements Message.
func (m *InventoryReply) Validate() error {
	var roundCount uint64
	for _, run := range m.Runs {
		if run.GetRoundCount() == 0 {
			return errors.New("round_count of a run is 0")
		}
		roundCount += uint64(run.GetRoundCount())
	}
	return checkRange("round count", roundCount, 0, MaxInventoryRounds)
}

// AddRound appends the columns of the next round.
func (m *InventoryReply) AddRound(columns round.ColumnSet) {
	if len(m.Runs) == 0 || round.DecodeColumnSet(m.Runs[len(m.Runs)-1].Columns) != columns {
		m.Runs = append(m.Runs, &InventoryRun{Columns: columns.Encode()})
	}
	m.Runs[len(m.Runs)-1].RoundCount++
}

// ListRounds returns the columns of each round. It is safe on nil.
func (m *InventoryReply) ListRounds() (rounds []round.ColumnSet) {
	for _, run := range m.GetRuns() {
		columns := round.DecodeColumnSet(run.GetColumns())
		rounds = append(rounds, slices.Repeat([]round.ColumnSet{columns}, int(run.GetRoundCount()))...)
	}
	return rounds
}
