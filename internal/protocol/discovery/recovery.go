package discovery

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// recoveryAnswerCount answers from peers with state end the recovery at once.
	recoveryAnswerCount = 3
	// recoveryTimeout ends it after the first answer of any member, as in a
	// network's first start, when no peer has state.
	recoveryTimeout = time.Second
)

// recovery decides when the node has asked enough peers for its own newest record
// to store rounds and sign a record. That is a guess, so definitive answers wait
// for the record check. Every start goes through both, because an old disk looks
// like an intact one. Neither ends without an answer, unless the node is the only member.
type recovery struct {
	*exchange
	informedPeers []identity.NodeID
	timer         *core.Timer
}

// collectAnswers looks at all peers, because a peer may have answered before a
// registry showed that it is a member.
func (r *recovery) collectAnswers() {
	for _, remote := range r.orderedPeers {
		if !remote.isNode || !r.isTrusted(remote.peer) {
			continue
		}
		if r.timer == nil {
			r.timer = r.context.After(recoveryTimeout, r.checkCompletion)
		}
		if remote.hasState && len(r.informedPeers) < recoveryAnswerCount &&
			!slices.Contains(r.informedPeers, remote.peer) {
			r.informedPeers = append(r.informedPeers, remote.peer)
		}
	}
}

func (r *recovery) checkCompletion() {
	if r.advertiser.stage == stageProvisional && r.isComplete() {
		r.advertiser.advanceStage(stageUnconfirmed)
		r.updater.bindStore()
	}
	r.recordCheck.checkCompletion()
}

func (r *recovery) isComplete() bool {
	r.collectAnswers()
	registry := r.replica.registry
	if registry == nil || r.advertiser.registry != registry {
		return false
	}
	// The stake in a newer registry may require a higher count.
	if slices.ContainsFunc(r.orderedPeers, func(remote *peerState) bool {
		return r.puller.hasNewerRegistry(remote) && r.isTrusted(remote.peer) && remote.skippedUntil == 0
	}) {
		return false
	}
	otherCount := len(registry.ListMembers())
	if registry.HasMember(r.context.Config.NodeID) {
		otherCount--
	}
	// The registry of a new disk can precede the import of the other members.
	if otherCount == 0 && r.advertiser.durable.IsRecovering && slices.ContainsFunc(r.context.Config.Network.Bootstrap, func(node network.BootstrapNode) bool {
		return node.GetNodeID() != r.context.Config.NodeID
	}) {
		return false
	}
	return len(r.informedPeers) >= min(otherCount, recoveryAnswerCount) || r.timer != nil && !r.timer.IsPending()
}
