package registrar

import (
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// A lower stake or offer takes effect after a retention window. The settled custody is that after all such holds.

// getSettledGroupCount returns the count that a member advertises under stakes once its holds have ended.
func (a assessment) getSettledGroupCount(stakes Stakes, id identity.NodeID) int {
	groupCount := custody.GetStakeGroupCount(stakes[id], a.network.StakePerGroup)
	switch record := a.getRecord(id); {
	case record == nil:
		return groupCount
	case !record.CanVote():
		return round.ColumnCount
	default: // An offer without consent is not advertised.
		return max(groupCount, min(record.OfferedCount, record.Columns.Len()))
	}
}

// countSettledVoterColumns returns the settled columns of the voters that have started, or of all if the records are unknown.
func (a assessment) countSettledVoterColumns(stakes Stakes, committee *membership.Committee) int {
	var columns round.ColumnSet
	for _, id := range a.listVoters(committee) {
		if _, isMember := stakes[id]; isMember && (a.directory == nil || a.getRecord(id) != nil) {
			columns = columns.Union(custody.GetColumns(id, a.getSettledGroupCount(stakes, id)))
		}
	}
	return columns.Len()
}

// checkSettledCustody adds the hazards that arise only when the holds of this change and of earlier ones have ended.
func (a assessment) checkSettledCustody(impact *Impact, committee Comparison[*membership.Committee]) {
	before, after := a.countCustodians(a.before, a.getSettledGroupCount), a.countCustodians(a.after, a.getSettledGroupCount)
	impact.SettledOrdinaryColumnCount = Comparison[int]{before.ordinary.Len(), after.ordinary.Len()}
	if !a.isLaunched() {
		return
	}
	if losesDataColumns(impact.SettledOrdinaryColumnCount) && !losesDataColumns(impact.OrdinaryColumnCount) {
		impact.addHazard("Once the lower counts take effect, ordinary members keep only %d columns and recovery needs %d, so the data depends on the full-custody nodes.",
			after.ordinary.Len(), round.DataColumnCount)
	}
	settled := Comparison[int]{a.countSettledVoterColumns(a.before, committee.Before), a.countSettledVoterColumns(a.after, committee.After)}
	present := Comparison[int]{a.getQuorumStatus(committee.Before).ColumnCount, a.getQuorumStatus(committee.After).ColumnCount}
	if losesDataColumns(settled) && !losesDataColumns(present) {
		impact.addHazard("Once the lower counts take effect, the voters keep only %d columns and a certificate needs %d, so acknowledgements stop.",
			settled.After, round.DataColumnCount)
	}
}

// losesDataColumns reports whether a column count falls below what recovers a round.
func losesDataColumns(columnCount Comparison[int]) bool {
	return columnCount.Before >= round.DataColumnCount && columnCount.After < round.DataColumnCount
}

// confirmSettledSeats asks before an update seats voters that have enough columns only until their holds end.
func (u *updater) confirmSettledSeats(directory *membership.Directory, seats []identity.NodeID) error {
	assessed := assessment{network: u.Network, directory: directory}
	columnCount := assessed.countSettledVoterColumns(NewStakes(u.listRemainingMembers(directory)), &membership.Committee{Seats: seats})
	if columnCount >= round.DataColumnCount {
		return nil
	}
	return u.confirmHazard("Once their lower counts take effect, the next voters keep only %d columns and a certificate needs %d, so acknowledgements stop. "+
		"Raise stakes or add members within one retention window.", columnCount, round.DataColumnCount)
}
