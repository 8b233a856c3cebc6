package discovery

import (
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// stage is the progress of the two checks after a start, and a column of the table at core.CustodyState.
// That state shows a stage only while no newer own record awaits its write.
type stage int

const (
	// stageProvisional lasts until the recovery ends, and stageUnconfirmed until the record check does.
	stageProvisional stage = iota
	stageUnconfirmed
	stageConfirmed
)

// custodyEvidence holds all that determines the core.CustodyState.
type custodyEvidence struct {
	stage stage
	// isDiskRecovering is set if the disk is known to be new or a copy.
	isDiskRecovering                                    bool
	hasEveryColumn, hasVoterQuorum, isDirectorySupplied bool
}

func (e custodyEvidence) selectState() core.CustodyState {
	selectColumn := func(duringRecovery, duringRecordCheck core.CustodyState) core.CustodyState {
		if e.stage == stageProvisional {
			return duringRecovery
		}
		return duringRecordCheck
	}
	switch {
	case e.stage == stageConfirmed:
		return core.CustodyConfirmed
	case e.isDiskRecovering && !e.hasEveryColumn:
		return selectColumn(core.CustodyProvisionalUnknown, core.CustodyUnknown)
	case e.hasEveryColumn || e.isDirectorySupplied:
		return selectColumn(core.CustodyProvisional, core.CustodyUnconfirmed)
	case e.hasVoterQuorum: // It counts only once a voter's newer record is applied.
		return selectColumn(core.CustodyProvisionalDeferred, core.CustodyUnconfirmed)
	default:
		return selectColumn(core.CustodyProvisionalDeferred, core.CustodyDeferred)
	}
}

// advanceStage records the end of the recovery or of the record check.
func (a *advertiser) advanceStage(next stage) {
	core.Assert(next == a.stage+1, "discovery: custody stage skipped or repeated")
	a.stage = next
	a.updateAdvertisement()
}

// exposeStage is the only writer of Context.CustodyState.
func (a *advertiser) exposeStage(exposed stage) {
	context, previous := a.context, a.context.CustodyState
	context.CustodyState = custodyEvidence{
		stage: exposed, isDiskRecovering: a.durable.IsRecovering, hasVoterQuorum: a.hasVoterQuorum,
		hasEveryColumn: context.Custody.GetCurrentCount() >= round.ColumnCount, isDirectorySupplied: context.Config.IsDirectorySupplied,
	}.selectState()
	if previous.DefersAcceptance() && !context.CustodyState.DefersAcceptance() {
		context.RecoveredGroupCount = context.Custody.GetCount(0)
		context.Notify(core.CustodyRecovered{})
		a.exposeHistory()
	}
}

// updateCustodyState applies new evidence other than a stage.
func (a *advertiser) updateCustodyState() {
	switch state := a.context.CustodyState; {
	case state.IsProvisional():
		a.exposeStage(stageProvisional)
	case !state.IsConfirmed():
		a.exposeStage(stageUnconfirmed)
	}
}
