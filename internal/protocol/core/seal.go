package core

import (
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// RoundSampled reports that this node has a round's custody columns and samples, and that
// this fact is durable. It precedes RoundAccepted, possibly in an earlier process, and repeats
// only if the node recovers a higher custody count in between. Raise it with Context.Commit.
type RoundSampled struct {
	EventMarker
	Header   *round.Header
	Sampling store.Sampling
}

// RoundSealed reports that this node's store holds a round's seal, so store.Variant.IsSealed is
// set. A publisher also raises it as soon as it knows the seal, so that its disk delays no checkpoint.
// It comes for rounds of any sealing term (see round.Term.IsSealing), in any order, before or after
// RoundCertified, and may repeat.
type RoundSealed struct {
	EventMarker
	Header *round.Header
	// IsDurabilityReduced is set if the round might not survive the loss of the
	// publishers and all full-custody nodes.
	IsDurabilityReduced bool
}

// notifyVerdict raises the notices for the steps toward acceptance that a committed batch holds.
func (c *Context) notifyVerdict(batch store.Batch) {
	if batch.Sampling != nil {
		c.Notify(RoundSampled{Header: batch.Header, Sampling: *batch.Sampling})
	}
	if len(batch.Seal) > 0 {
		c.Notify(RoundSealed{Header: batch.Header, IsDurabilityReduced: (*seal.Seal)(batch.Seal).IsDurabilityReduced()})
	}
	if batch.Verdict != nil {
		c.Notify(RoundAccepted{Header: batch.Header, Verdict: *batch.Verdict})
	}
}
