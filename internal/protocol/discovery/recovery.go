package discovery

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// recoveryAnswerCount answers from peers with state end the recovery at once.
	recoveryAnswerCount = 3
	// recoveryTimeout ends it after the first answer of any member, as in a
	// network's first start, when no peer has state.
	recoveryTimeout = time.Second
)

// recovery decides when the node has asked enough peers for its own newest
// record. Every start goes through it, because an old disk looks like an intact
// one. It never ends without an answer, unless the node is the only member.
type recovery struct {
	*exchange
	informedPeers []identity.NodeID
	timer         *core.Timer
}

func (r *recovery) addAnswer(peer identity.NodeID, hasState bool) {
	if r.advertiser.isRecovered || !r.isTrusted(peer) {
		return
	}
	if r.timer == nil {
		r.timer = r.context.After(recoveryTimeout, r.checkCompletion)
	}
	if hasState && len(r.informedPeers) < recoveryAnswerCount && !slices.Contains(r.informedPeers, peer) {
		r.informedPeers = append(r.informedPeers, peer)
	}
	r.checkCompletion()
}

func (r *recovery) checkCompletion() {
	registry := r.replica.registry
	if r.advertiser.isRecovered || registry == nil || r.advertiser.registry != registry {
		return
	}
	// The stake in a newer registry may require a higher count.
	if slices.ContainsFunc(r.orderedLinks, func(l *link) bool { return r.puller.hasNewerRegistry(l) && r.isTrusted(l.peer) && l.skippedUntil == 0 }) {
		return
	}
	otherCount := len(registry.ListMembers())
	if registry.HasMember(r.context.Config.NodeID) {
		otherCount--
	}
	if len(r.informedPeers) >= min(otherCount, recoveryAnswerCount) || r.timer != nil && !r.timer.IsPending() {
		r.advertiser.finishRecovery()
	}
}
