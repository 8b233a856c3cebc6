package retention

import (
	"cmp"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// rollBack handles an update after which round numbers can be used again, even pruned ones.
// It deletes the ages of the rounds after last, and lets the store accept those from floor on.
func (m *Maintainer) rollBack(last, floor round.Number) {
	m.state.Ages.truncate(last)
	m.discardReports()
	m.restoredRound, m.nextWriteAt = min(cmp.Or(m.restoredRound, floor), floor), 0
}

// restoreUnexpiredRounds lets the store accept the rounds from the proof's floor on, which an earlier release
// may have pruned. A base does not count, because the stored proof may have yet to be read.
func (m *Maintainer) restoreUnexpiredRounds() {
	proven := m.context.Proof.GetCheckpoint()
	if proven == nil || proven != m.getCommitted() || proven.PrecedesLaunch(m.context.Config.Parameters) {
		return
	}
	if floor := proven.Retention.Floor; floor > 0 && floor < m.status.OldestRound {
		m.restoredRound = min(cmp.Or(m.restoredRound, floor), floor)
	}
}

// applyBase rolls back to a new base.
func (m *Maintainer) applyBase() {
	file := m.context.Config.Network
	if !m.isLoaded || m.state.BaseVersion == file.Base.Version {
		return
	}
	var last round.Number
	if file.Base.Header != nil {
		last = file.Base.Header.Number
	}
	floor := last + 1
	if m.base != nil {
		last, floor = m.base.Round.Number, cmp.Or(m.base.Retention.Floor, floor)
		// The thief of the registry key could sign a committee, and with it any marks.
		if m.base.Retention.Floor > 0 && file.CheckRegistryKey(m.state.BaseVersion) != nil {
			last = 0
		}
	}
	// A base that this node has missed may have given up earlier rounds than this one.
	if m.state.BaseVersion != file.Base.PreviousVersion {
		last = 0
	}
	m.state.BaseVersion = file.Base.Version
	m.rollBack(last, floor)
}

func (m *Maintainer) isLaunchPending() bool {
	return m.isLoaded && m.state.LaunchVersion != m.context.Config.LaunchVersion
}

// applyLaunch rolls back to the first checkpoint that this node learns after a launch, which
// gives up the rounds that only absent nodes know. This node may have been one of them.
func (m *Maintainer) applyLaunch() {
	if !m.isLaunchPending() {
		return
	}
	switch committed := m.getCommitted(); {
	case m.state.Ages == ageTable{} && m.status.OldestRound == 1:
	case committed == nil || committed.PrecedesLaunch(m.context.Config.Parameters):
		m.RequestProof(identity.NodeID{})
		return
	case committed.Retention.Floor == 0: // After an upgrade, only the nodes know the ages.
		m.rollBack(committed.Round.Number, committed.Round.Number+1)
	default:
		m.rollBack(0, committed.Retention.Floor)
	}
	m.state.LaunchVersion = m.context.Config.LaunchVersion
}

// abandonedChain describes the revoked or aborted rounds above the chain, which the floor would reach only as late as their numbers.
type abandonedChain struct {
	parameters round.Parameters
	// committedRound is that of the new chain, which has decided newCount rounds since its base.
	committedRound round.Number
	newCount       uint64
}

// getAbandonedChain returns nil unless a key was revoked or a base was chosen, and rounds were committed since the last base.
func (m *Maintainer) getAbandonedChain() *abandonedChain {
	config, proven := m.context.Config, getProven(m.context)
	var baseRound round.Number
	if header := config.Network.Base.Header; header != nil {
		baseRound = header.Number
	}
	if !config.IsKeyRevoked(0) && config.ChosenBaseVersion == 0 || proven == nil || proven.Term.Configuration < config.Network.Base.Version || proven.Round.Number <= baseRound {
		return nil
	}
	return &abandonedChain{parameters: config.Parameters, committedRound: proven.Round.Number, newCount: proven.Round.Number - baseRound}
}

// prune deletes one of the rounds for each new one, oldest first, so that the store never holds two windows.
func (c *abandonedChain) prune(target store.Store) error {
	_, newest := target.GetBounds()
	end := newest + c.newCount
	if last := end - min(end, c.parameters.RetentionRounds); min(last, newest) > c.committedRound {
		return target.PruneRevoked(c.parameters, store.Range{First: c.committedRound + 1, Last: last})
	}
	return nil
}
