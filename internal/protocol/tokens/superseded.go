package tokens

import (
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// A committee replacement removes the nodes beyond a partition, so no publisher pushes its log to them. They
// report their revocations unasked, in a wire.TokenLogStatus for the empty log, which is never pushed.

// listSupersededRevocations returns the stored revocations that the last base has given up, unless a later proof has them.
func (r *Replica) listSupersededRevocations() []Entry {
	file := r.context.Config.Network
	base := checkpoint.GetBase(file)
	if base == nil || r.configuration >= file.Base.Version || r.configuration < file.TokenDiscardVersion || !r.stored.startsWith(base.Tokens) {
		return nil
	}
	kept := base.Tokens
	if proven := r.context.Proof.GetCheckpoint(); proven.IsNewerThan(base) && r.stored.startsWith(proven.Tokens) {
		kept = proven.Tokens
	}
	return r.stored.listRevocationsAfter(r.stored.getPrefix(kept.Length))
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
