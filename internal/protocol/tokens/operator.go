package tokens

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// maxOperatorTokenCount bounds the operators' tokens ever recorded. Each publisher
	// adds one for each new token file and, with a chosen secret, for each new publisher key.
	maxOperatorTokenCount = 1024
	announcementPeriod    = time.Second
)

// OperatorTokenReplaced is the event of a new secret in this publisher's token file.
type OperatorTokenReplaced struct {
	core.EventMarker
	Credential
}

// HandleEvent collects the operator tokens of all publishers.
func (k *Keeper) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case OperatorTokenReplaced:
		k.operator = event.Credential
		k.setTable(k.table)
	case core.PeerDisconnected:
		delete(k.operatorHashes, event.Peer)
	case core.MessageReceived:
		if message, isToken := event.Message.(*wire.OperatorToken); isToken && len(message.SecretHash) > 0 {
			if record := k.context.Directory.GetRecord(event.Peer); record != nil && record.IsPublisher {
				k.operatorHashes[event.Peer] = operatorHashes{secret: round.Hash(message.SecretHash), keyed: round.Hash(message.Hash), owner: round.Hash(message.OwnerHash)}
			}
		}
	}
}

// announceOperatorToken runs periodically, since either side may learn only later
// that the other is a publisher.
func (k *Keeper) announceOperatorToken() {
	hashes := k.operator.getHashes(k.context.Config)
	if token, isRecorded := k.table.resolveOperatorToken(k.context.Config.NodeID, hashes); isRecorded {
		hashes.keyed = token.Hash // A publisher that is not upgraded yet revokes the sender's other entries.
	}
	for _, record := range k.context.Directory.ListPublishers() {
		if k.context.Peers.Get(record.NodeID) != nil {
			k.context.Send(record.NodeID, &wire.OperatorToken{Hash: hashes.keyed[:], SecretHash: hashes.secret[:], OwnerHash: hashes.owner[:]})
		}
	}
}

// listOperatorChanges returns what makes the table hold each publisher's current
// operator token, and no other. A network that has only had one publisher needs no entry.
func (k *Keeper) listOperatorChanges() Table {
	config, publishers := k.context.Config, k.context.Directory.ListPublishers()
	recorded := k.table.selectTokens(Token.IsOperator).mergeTable(k.listUndecided().selectTokens(Token.IsOperator))
	changes := recorded.revokeTokens(func(token Token) bool { return !token.IsRevoked && k.isFormerPublisher(token.Publisher) })
	isKeyRotated := slices.ContainsFunc(config.EarlierConfigurations, func(earlier round.Configuration) bool { return earlier.IsRevoked })
	for _, record := range publishers {
		hashes, isKnown := k.operatorHashes[record.NodeID]
		if record.NodeID == config.NodeID && k.operator.Secret != "" {
			hashes, isKnown = k.operator.getHashes(config), true
		}
		current, isRecorded := recorded.resolveOperatorToken(record.NodeID, hashes)
		if !isKnown || isRecorded {
			continue
		}
		changes = append(changes, recorded.revokeTokens(func(token Token) bool {
			return token.Publisher == record.NodeID && token.Hash != hashes.keyed && !token.hasSameOwner(current) && !token.IsRevoked
		})...)
		// In format version 3, a sole publisher's valid token has no entry.
		if len(publishers) > 1 && isKeyRotated && recorded.mayRevokeUnderEarlierKey(record.NodeID, hashes) {
			current.IsRevoked = true
		}
		if (len(publishers) > 1 || len(recorded) > 0) && len(recorded) < maxOperatorTokenCount {
			current.CreatedAt = time.Unix(k.context.Wall.Unix(), 0)
			changes = append(changes, current)
		}
	}
	return changes
}

// isFormerPublisher reports whether a node has signed a record as a member, or has left the
// registry. A missing record shows nothing, nor does a publisher key that awaits its replacement.
func (k *Keeper) isFormerPublisher(id identity.NodeID) bool {
	if record := k.context.Directory.GetRecord(id); record != nil {
		return !record.IsCountersigned() && id != k.context.Config.NodeID
	}
	registry := k.getRegistry()
	return registry != nil && !registry.HasMember(id)
}
