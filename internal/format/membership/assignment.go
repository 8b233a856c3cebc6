package membership

import (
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
	if record.IsPublisher {
		return round.AllColumns()
	}
	stake, _ := a.Registry.GetStake(record.NodeID)
	if count := custody.GetStakeGroupCount(stake, max(1, a.StakePerGroup)); count != record.Columns.Len() {
		return custody.GetColumns(record.NodeID, count)
	}
	return record.Columns
}
