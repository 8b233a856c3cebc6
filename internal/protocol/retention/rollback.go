package retention

import (
	"cmp"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// rollBack handles an update after which round numbers can be used again, even pruned ones.
// It deletes the ages of the rounds after last, and lets the store accept those from floor on.
func (k *Keeper) rollBack(last, floor round.Number) {
	k.state.Ages.truncate(last)
	k.restoredRound, k.nextWriteAt = min(cmp.Or(k.restoredRound, floor), floor), 0
}

// restoreUnexpiredRounds lets the store accept the rounds from the proof's floor on, which an earlier release
// may have pruned. A base does not count, because the stored proof may have yet to be read.
func (k *Keeper) restoreUnexpiredRounds() {
	proven := k.context.Proof.GetCheckpoint()
	if proven == nil || proven != k.getCommitted() || proven.PrecedesLaunch(k.context.Config.Parameters) {
		return
	}
	if floor := proven.Retention.Floor; floor > 0 && floor < k.status.OldestRound {
		k.restoredRound = min(cmp.Or(k.restoredRound, floor), floor)
	}
}

// applyBase rolls back to a new base.
func (k *Keeper) applyBase() {
	file := k.context.Config.Network
	if !k.isLoaded || k.state.BaseVersion == file.Base.Version {
		return
	}
	var last round.Number
	if file.Base.Header != nil {
		last = file.Base.Header.Number
	}
	floor := last + 1
	if k.base != nil {
		last, floor = k.base.Round.Number, cmp.Or(k.base.Retention.Floor, floor)
		// The thief of the registry key could sign a committee, and with it any marks.
		if k.base.Retention.Floor > 0 && file.CheckRegistryKey(k.state.BaseVersion) != nil {
			last = 0
		}
	}
	// A base that this node has missed may have given up earlier rounds than this one.
	if k.state.BaseVersion != file.Base.PreviousVersion {
		last = 0
	}
	k.state.BaseVersion = file.Base.Version
	k.rollBack(last, floor)
}

func (k *Keeper) isLaunchPending() bool {
	return k.isLoaded && k.state.LaunchVersion != k.context.Config.LaunchVersion
}

// applyLaunch rolls back to the first checkpoint that this node learns after a launch, which
// gives up the rounds that only absent nodes know. This node may have been one of them.
func (k *Keeper) applyLaunch() {
	if !k.isLaunchPending() {
		return
	}
	switch committed := k.getCommitted(); {
	case k.state.Ages == ageTable{} && k.status.OldestRound == 1:
	case committed == nil || committed.PrecedesLaunch(k.context.Config.Parameters):
		k.context.Notify(core.ProofNeeded{})
		return
	case committed.Retention.Floor == 0: // After an upgrade, only the nodes know the ages.
		k.rollBack(committed.Round.Number, committed.Round.Number+1)
	default:
		k.rollBack(0, committed.Retention.Floor)
	}
	k.state.LaunchVersion = k.context.Config.LaunchVersion
}
