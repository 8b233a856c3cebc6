package tokens

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// A committee replacement removes the nodes beyond a partition, so no publisher pushes its log to them. They
// report their revocations unasked, in a wire.TokenLogStatus for the empty log, which is never pushed.

// listSupersededRevocations returns the stored revocations that a later base has given up, unless another base or a later proof has them.
func (r *Replica) listSupersededRevocations() []Entry {
	file := r.context.Config.Network
	if len(r.stored.entries) == 0 || r.configuration >= file.Base.Version || r.configuration < file.TokenDiscardVersion {
		return nil
	}
	var keptLengths []uint32
	for _, change := range file.ListChanges()[file.CountUpdatesUpTo(r.configuration):] {
		if base, err := checkpoint.DecodeContents(change.BaseCheckpoint); err == nil && r.stored.startsWith(base.Tokens) {
			keptLengths = append(keptLengths, base.Tokens.Length)
		}
	}
	if len(keptLengths) == 0 {
		return nil
	}
	if proven := r.context.Proof.GetCheckpoint(); proven != nil && proven.Term.Configuration >= file.Base.Version && r.stored.startsWith(proven.Tokens) {
		keptLengths = append(keptLengths, proven.Tokens.Length)
	}
	return r.stored.listRevocationsAfter(r.stored.getPrefix(slices.Max(keptLengths)))
}

// reportSupersededRevocations sends those revocations to the publishers once per interval, because this node may never learn the result.
func (r *Replica) reportSupersededRevocations() {
	r.reportTimer.Stop()
	revocations := r.listSupersededRevocations()
	if len(revocations) == 0 {
		return
	}
	for _, publisher := range r.context.Directory.ListPublishers() {
		if publisher.NodeID != r.context.Config.NodeID {
			r.context.Peers.Connect(publisher)
			r.sendStatus(publisher.NodeID, Head{}, Head{}, revocations)
		}
	}
	r.reportTimer = r.context.After(r.context.Config.Interval, r.reportSupersededRevocations)
}

// mergeUnaskedReport accepts the revocations of any peer, because the operator's token has signed each.
func (r *Replicator) mergeUnaskedReport(status *wire.TokenLogStatus) {
	if revocations, err := decodeEntries(status.Revocations); err == nil && r.isReady {
		r.mergeRevocations(revocations)
		r.advance()
	}
}
