package core

import "github.com/cobalt-relay/colonnade/internal/format/identity"

// ProofNeeded is a notice that asks one node for a newer proof than Context.Proof: Peer if that is
// connected, and otherwise one that should have it. CheckpointLearned follows if it has one. The
// notice is ignored for a short time after an unanswered request, so its sender repeats it.
type ProofNeeded struct {
	EventMarker
	Peer identity.NodeID
}
