package membership

import (
	"iter"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Assignment is the custody that the registry requires of each member. What a record advertises
// beyond it is an offer, which the member alone decides. The zero value assigns the minimum.
type Assignment struct {
	Registry      *Registry
	StakePerGroup uint64
}

// GetColumns returns the columns that are assigned to the member of record, advertised or not.
func (a Assignment) GetColumns(record *Record) round.ColumnSet {
	stake, _ := a.Registry.GetStake(record.NodeID)
	return a.getColumnsForStake(record, stake)
}

// ListColumns yields each record of directory with GetColumns, in one pass over the registry.
func (a Assignment) ListColumns(directory *Directory) iter.Seq2[*Record, round.ColumnSet] {
	return func(yield func(*Record, round.ColumnSet) bool) {
		cursor := a.Registry.NewCursor()
		for _, record := range directory.records {
			if stake, _ := cursor.GetStake(record.NodeID); !yield(record, a.getColumnsForStake(record, stake)) {
				return
			}
		}
	}
}

func (a Assignment) getColumnsForStake(record *Record, stake uint64) round.ColumnSet {
	if record.IsPublisher {
		return round.AllColumns()
	}
	if count := custody.GetStakeGroupCount(stake, max(1, a.StakePerGroup)); count != record.Columns.Len() {
		return custody.GetColumns(record.NodeID, count)
	}
	return record.Columns
}
