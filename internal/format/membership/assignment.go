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
	if record.IsPublisher {
		return round.AllColumns()
	}
	stake, _ := a.Registry.GetStake(record.NodeID)
	if count := custody.GetStakeGroupCount(stake, max(1, a.StakePerGroup)); count != record.Columns.Len() {
		return custody.GetColumns(record.NodeID, count)
	}
	return record.Columns
}

// ListUnusual yields the records of directory, except those of ordinary members that advertise the
// minimum for every round and are assigned it too. It does not read the others, which are usually most.
func (a Assignment) ListUnusual(directory *Directory) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for _, record := range directory.aboveMinimum {
			if !yield(record) {
				return
			}
		}
		stakePerGroup := max(1, a.StakePerGroup)
		for _, member := range a.Registry.ListMembers() {
			if member.Stake/(custody.MinGroupCount+1) < stakePerGroup {
				continue
			}
			if record := directory.GetRecord(member.NodeID); record != nil && !record.isAboveMinimum() && !yield(record) {
				return
			}
		}
	}
}
