package discovery

import (
	"errors"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// conflictProofTimeout is how long a member's ban is deferred while it has not supplied its updates.
	conflictProofTimeout = 30 * time.Second
	// conflictRequestPeriod repeats a request, which a peer drops while it is sending other updates.
	conflictRequestPeriod = 2 * time.Second
)

// banCheck defers the ban of a member whose signed item failed verification, until it has supplied its updates.
// An update that conflicts with an own one cancels the ban, because the item may be valid under its keys or limits.
type banCheck struct {
	*exchange
	deferredBans map[identity.NodeID]*deferredBan
}

type deferredBan struct {
	reason    string
	requestID uint64
	// supplied has the member's updates that are verified so far.
	supplied *network.File
	// isConflictProven is set once supplied conflicts with the own updates.
	isConflictProven bool
	// isDisconnected is set if the connection of that proof has closed.
	isDisconnected bool
}

func newBanCheck(e *exchange) *banCheck {
	b := &banCheck{exchange: e, deferredBans: map[identity.NodeID]*deferredBan{}}
	e.context.DeferBan = b.deferBan
	return b
}

func (b *banCheck) deferBan(peer identity.NodeID, reason string) bool {
	own := b.updater.downloader.GetNewest()
	if own.GetConfigurationVersion() == 0 || !b.isTrusted(peer) || b.context.Peers.IsBanned(peer) {
		return false
	}
	if b.deferredBans[peer] == nil {
		ban := &deferredBan{reason: reason, requestID: b.context.AllocateID(), supplied: own.WithoutUpdates()}
		b.deferredBans[peer] = ban
		b.awaitProof(peer, ban, b.context.Now+conflictProofTimeout)
	}
	return true
}

func (b *banCheck) awaitProof(peer identity.NodeID, ban *deferredBan, deadline time.Duration) {
	switch {
	case b.deferredBans[peer] != ban || ban.isConflictProven:
	case b.context.Now >= deadline:
		b.applyBan(peer, ban)
	default:
		b.requestUpdates(peer, ban)
		b.context.After(conflictRequestPeriod, func() { b.awaitProof(peer, ban, deadline) })
	}
}

func (b *banCheck) requestUpdates(peer identity.NodeID, ban *deferredBan) {
	if b.context.Peers.Get(peer) != nil {
		b.context.Send(peer, &wire.UpdatesRequest{RequestId: ban.requestID, KnownVersion: ban.supplied.GetConfigurationVersion()})
	}
}

func (b *banCheck) applyBan(peer identity.NodeID, ban *deferredBan) {
	delete(b.deferredBans, peer)
	b.context.Peers.Ban(peer, ban.reason)
}

func (b *banCheck) handleEvent(event core.Event) {
	switch event := event.(type) {
	case core.PeerDisconnected:
		// The member may return without the conflict. Its last items may still be awaiting verification.
		if ban := b.deferredBans[event.Peer]; ban != nil && ban.isConflictProven && !ban.isDisconnected {
			ban.isDisconnected = true
			b.context.After(conflictProofTimeout, func() { delete(b.deferredBans, event.Peer) })
		}
	case core.MessageReceived:
		if reply, isReply := event.Message.(*wire.UpdatesReply); isReply {
			b.handleReply(event.Peer, reply)
		}
	}
}

func (b *banCheck) handleReply(peer identity.NodeID, reply *wire.UpdatesReply) {
	ban := b.deferredBans[peer]
	if ban == nil || ban.isConflictProven || reply.RequestId != ban.requestID {
		return
	}
	supplied, err := ban.supplied.ApplyUpdates(reply.Updates)
	if err != nil {
		b.applyBan(peer, ban)
		return
	}
	hasGrown := supplied != ban.supplied
	ban.supplied = supplied
	switch _, err := b.updater.downloader.GetNewest().ApplyUpdates(supplied.EncodeUpdates()); {
	case errors.Is(err, network.ErrConflictingUpdate):
		ban.isConflictProven, ban.supplied = true, nil
	case supplied.GetConfigurationVersion() >= reply.NewestVersion:
		b.applyBan(peer, ban)
	case hasGrown:
		b.requestUpdates(peer, ban)
	}
}
