package certification

import (
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// supersession describes committed rounds that a recovery does not keep.
type supersession struct {
	// proven is the checkpoint of this node's proof, and firstRound the first round that the update with version gives up.
	// version is 0 if a later checkpoint has retracted the rounds without a recovery.
	proven     *checkpoint.Checkpoint
	firstRound round.Number
	version    uint64
	// isCertain is false for a launch until the chain has continued without proven. An election with the absent voters keeps it.
	isCertain bool
}

// findSupersession returns the first recovery of file that gives up the round of proven, or nil.
// It also returns nil if the operator has chosen that recovery's base.
func findSupersession(file *network.File, proven *checkpoint.Checkpoint) *supersession {
	if proven == nil || proven.Term.Configuration >= max(file.Base.Version, file.LaunchVersion) {
		return nil
	}
	for _, change := range file.ListChanges()[file.CountUpdatesUpTo(proven.Term.Configuration):] {
		switch lastRound := getLastKeptRound(change.Change); {
		case !change.HasBase && change.LaunchNonce == "" || lastRound >= proven.Round.Number:
		case change.IsBaseChosen:
			return nil
		default:
			return &supersession{proven: proven, firstRound: lastRound + 1, version: change.Version, isCertain: change.HasBase}
		}
	}
	return nil
}

// getLastKeptRound returns the last round whose decision a base or a launch keeps.
func getLastKeptRound(change network.Change) round.Number {
	if !change.HasBase {
		return change.LaunchRound
	}
	if decided, err := checkpoint.DecodeContents(change.BaseCheckpoint); err == nil {
		return decided.Round.Number
	}
	return change.GetBaseID().Number
}

// findRetraction returns the rounds up to that of proven which learned does not count, although no recovery lies between them, or nil.
func findRetraction(file *network.File, proven, learned *checkpoint.Checkpoint) *supersession {
	if proven == nil || !learned.IsNewerThan(proven) || proven.Term.Configuration < max(file.Base.Version, file.LaunchVersion) {
		return nil
	}
	last := proven.Round
	if learned.Round.Number >= last.Number && !learned.IsAborted(last.Number) {
		return nil
	}
	kept := learned.SkipGap(round.ID{Number: min(last.Number, learned.Round.Number)})
	return &supersession{proven: proven, firstRound: kept.Number + 1, isCertain: true}
}

// SupersessionMonitor is the component that reports committed rounds which a base, a launch or a forgetful quorum has superseded.
// An operator's command could not reach this node, so nobody else may know that they were acknowledged.
// The report lasts until the first restart after the node has stored a proof of the new chain.
type SupersessionMonitor struct {
	context *core.Context
	// proven is the checkpoint of the newest proof that this node has had, or nil.
	proven *checkpoint.Checkpoint
	// found is nil until a recovery follows proven.
	found *supersession
}

// NewSupersessionMonitor returns a monitor that reads the stored proof at core.Started.
func NewSupersessionMonitor(context *core.Context) *SupersessionMonitor {
	return &SupersessionMonitor{context: context}
}

// HandleEvent implements core.Component.
func (m *SupersessionMonitor) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		m.loadProof()
	case core.ConfigurationChanged:
		m.addCheckpoint(nil)
	case core.CheckpointLearned:
		m.addCheckpoint(event.Proof.Checkpoint)
		m.checkContinuation(event.Proof.Checkpoint)
	}
}

// loadProof reads the stored proof if a base may have replaced it, because ProofRetainer then ignores it.
func (m *SupersessionMonitor) loadProof() {
	if m.context.Config.Network.Base.Version == 0 {
		return
	}
	var stored *checkpoint.Checkpoint
	m.context.RunFunction(core.QueueCommit, func(resources core.Resources) {
		encoded, _ := resources.Store.ReadState(ProofKey) // A node without a readable proof has nothing to report.
		stored, _ = checkpoint.DecodeProven(encoded)
	}, func() { m.addCheckpoint(stored) })
}

// addCheckpoint compares the newest proof with the configuration. learned may be nil.
func (m *SupersessionMonitor) addCheckpoint(learned *checkpoint.Checkpoint) {
	if found := findRetraction(m.context.Config.Network, m.proven, learned); found != nil {
		m.found = found
	}
	m.proven = checkpoint.SelectNewest(m.proven, learned)
	if found := findSupersession(m.context.Config.Network, m.proven); found != nil && (m.found == nil || !m.found.isCertain) {
		m.found = found
	}
}

// checkContinuation decides whether the chain of learned, a checkpoint after a launch, has kept the round of the earlier proof.
func (m *SupersessionMonitor) checkContinuation(learned *checkpoint.Checkpoint) {
	found := m.found
	if found == nil || found.isCertain || learned.Term.Configuration < found.version {
		return
	}
	id := found.proven.Round
	if id.Number < learned.Retention.Floor || id == learned.Round {
		m.found = nil
		return
	}
	if found.isCertain = id.Number >= learned.Round.Number || learned.IsAborted(id.Number); found.isCertain {
		return
	}
	var rounds []store.Round
	m.context.RunFunction(core.QueueRead, func(resources core.Resources) {
		rounds, _ = resources.Store.ListRounds(id.Number, id.Number) // After an error, the next checkpoint repeats the read.
	}, func() {
		found.isCertain = found.isCertain || len(rounds) > 0 && slices.ContainsFunc(rounds[0].Variants, func(variant store.Variant) bool {
			return variant.Hash == id.Hash && variant.IsSuperseded
		})
	})
}

// ListProblems implements health.Reporter.
func (m *SupersessionMonitor) ListProblems() []health.Problem {
	found := m.found
	if found == nil || !found.isCertain {
		return nil
	}
	access := "can be fetched by reference while registered nodes have them, which copy them from removed ones"
	if m.context.Config.IsKeyRevoked(found.proven.Term.Configuration) {
		access = "are invalid, because their publisher key is revoked"
	}
	cause := fmt.Sprint("configuration ", found.version)
	if found.version == 0 {
		cause = "a later checkpoint, for which voters with lost or outdated disks must have voted,"
	}
	return []health.Problem{health.RoundsSuperseded.NewProblem(
		"This node has a proof that rounds %d to %d were committed, up to header %s, but %s has superseded them. Their entries are in no list, and %s.",
		found.firstRound, found.proven.Round.Number, found.proven.Round.Hash, cause, access)}
}
