package registrar

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Comparison is a value before and after a change.
type Comparison[T any] struct {
	Before T `json:"before"`
	After  T `json:"after"`
}

// Impact is the effect of a change on the network.
type Impact struct {
	// HasRecords is set if the members' records were downloaded. Only members that
	// have started count then. Otherwise every member counts, with the columns of its stake.
	HasRecords bool `json:"has_records"`
	// MinCustodianCount is the custodian count of the thinnest column.
	MinCustodianCount Comparison[int] `json:"min_custodian_count"`
	// OrdinaryColumnCount counts the columns that have a custodian without full custody.
	OrdinaryColumnCount Comparison[int] `json:"ordinary_column_count"`
	// SettledOrdinaryColumnCount is OrdinaryColumnCount once every lower count has taken effect, within a retention window.
	SettledOrdinaryColumnCount Comparison[int] `json:"settled_ordinary_column_count"`
	// StartedVoterCount counts the committee's voters that have a record.
	VoterCount        Comparison[int] `json:"voter_count"`
	StartedVoterCount Comparison[int] `json:"started_voter_count"`
	Quorum            Comparison[int] `json:"quorum"`
	// Rises has the largest first.
	Rises    []Rise          `json:"custody_rises"`
	Consents []ConsentChange `json:"consents"`
	// Hazards need the operator's confirmation, and Warnings do not.
	Hazards  []string `json:"hazards"`
	Warnings []string `json:"warnings"`
}

// Rise is a member whose stake requires more columns than it has. A new member rises from the minimum.
type Rise struct {
	NodeID     identity.NodeID `json:"node_id"`
	GroupCount Comparison[int] `json:"group_count"`
	// DiskBytes is the size of a retention window of full rounds.
	DiskBytes Comparison[int64] `json:"disk_bytes"`
}

// assessment holds the inputs of an Impact.
type assessment struct {
	network    *network.File
	proofBytes int
	// directory is nil if no node supplied one.
	directory *membership.Directory
	// liveness is zero unless members were dialed.
	liveness
	before, after Stakes
	// sections are those after the change.
	sections membership.Sections
	// members are those of after, with their consents.
	members []membership.Member
}

// columnCoverage counts custodians with and without the full-custody nodes and the publisher.
type columnCoverage struct {
	all      custody.Coverage
	ordinary round.ColumnSet
}

func (a assessment) assessImpact(committee Comparison[*membership.Committee]) Impact {
	before, after := a.countCustodians(a.before, a.getGroupCount), a.countCustodians(a.after, a.getGroupCount)
	impact := Impact{
		HasRecords:          a.directory != nil,
		MinCustodianCount:   Comparison[int]{before.all.GetMinimum(), after.all.GetMinimum()},
		OrdinaryColumnCount: Comparison[int]{before.ordinary.Len(), after.ordinary.Len()},
		Rises:               a.listRises(), Hazards: []string{}, Warnings: []string{},
	}
	a.checkRemovedRoles(&impact)
	a.checkCoverage(&impact, before, after)
	a.checkQuorum(&impact, committee)
	a.checkSettledCustody(&impact, committee)
	a.checkRises(&impact)
	a.checkPublicKeys(&impact)
	return impact
}

// isLaunched reports whether nodes can have found each other.
func (a assessment) isLaunched() bool { return len(a.network.Bootstrap) > 0 }

func (a assessment) getRecord(id identity.NodeID) *membership.Record {
	if a.directory == nil {
		return nil
	}
	return a.directory.GetRecord(id)
}

// getGroupCount returns the count that a member advertises under stakes. A lower
// stake takes a retention window to lower it.
func (a assessment) getGroupCount(stakes Stakes, id identity.NodeID) int {
	groupCount := custody.GetStakeGroupCount(max(a.before[id], stakes[id]), a.network.StakePerGroup)
	if record := a.getRecord(id); record != nil {
		return max(groupCount, record.Columns.Len())
	}
	return groupCount
}

func (a assessment) countCustodians(stakes Stakes, getGroupCount func(Stakes, identity.NodeID) int) (coverage columnCoverage) {
	for id := range stakes {
		if a.directory != nil && a.getRecord(id) == nil {
			continue
		}
		columns := custody.GetColumns(id, getGroupCount(stakes, id))
		coverage.all.Add(columns, 1)
		if columns != round.AllColumns() {
			coverage.ordinary = coverage.ordinary.Union(columns)
		}
	}
	return coverage
}

func (a assessment) listRises() []Rise {
	getDiskBytes := func(groupCount int) int64 {
		return custody.GetStorageBytes(groupCount, a.network.GetStoredRoundCount(), float64(a.network.MaxRows), a.proofBytes)
	}
	rises := []Rise{}
	for id := range a.after {
		if before, after := a.getGroupCount(a.before, id), a.getGroupCount(a.after, id); after > before {
			rises = append(rises, Rise{id, Comparison[int]{before, after}, Comparison[int64]{getDiskBytes(before), getDiskBytes(after)}})
		}
	}
	slices.SortFunc(rises, func(x, y Rise) int {
		return cmp.Or(cmp.Compare(y.GroupCount.After, x.GroupCount.After), x.NodeID.Compare(y.NodeID))
	})
	return rises
}
