package tokens

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// maxOperatorTokenCount bounds the operators' tokens ever recorded. Each publisher
	// adds one for each new token file and each new publisher key.
	maxOperatorTokenCount = 1024
	announcementPeriod    = time.Second
)

// HandleEvent collects the operator tokens of the other publishers.
func (k *Keeper) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.PeerDisconnected:
		delete(k.operatorHashes, event.Peer)
	case core.MessageReceived:
		if message, isToken := event.Message.(*wire.OperatorToken); isToken {
			if record := k.context.Directory.GetRecord(event.Peer); record != nil && record.IsPublisher {
				k.operatorHashes[event.Peer] = round.Hash(message.Hash)
			}
		}
	}
}

// announceOperatorToken runs periodically, since either side may learn only later
// that the other is a publisher.
func (k *Keeper) announceOperatorToken() {
	hash := hashOperatorSecret(k.context.Config.PublisherPrivateKey, k.operatorSecret)
	for _, record := range k.context.Directory.ListPublishers() {
		if k.context.Peers.Get(record.NodeID) != nil {
			k.context.Send(record.NodeID, &wire.OperatorToken{Hash: hash[:]})
		}
	}
}

// listOperatorChanges returns what makes the table hold each publisher's current
// operator token, and no earlier one. A sole publisher needs no entry.
func (k *Keeper) listOperatorChanges() (changes Table) {
	config, publishers := k.context.Config, k.context.Directory.ListPublishers()
	recorded := k.table.selectTokens(Token.IsOperator)
	for _, record := range publishers {
		hash, isKnown := k.operatorHashes[record.NodeID]
		if record.NodeID == config.NodeID && k.operatorSecret != "" {
			hash, isKnown = hashOperatorSecret(config.PublisherPrivateKey, k.operatorSecret), true
		}
		if !isKnown {
			continue
		}
		changes = append(changes, recorded.revokeTokens(func(token Token) bool {
			return token.Publisher == record.NodeID && token.Hash != hash && !token.IsRevoked
		})...)
		_, isRecorded := k.table.findToken(hash)
		if !isRecorded && len(publishers) > 1 && len(recorded) < maxOperatorTokenCount {
			createdAt := time.Unix(k.context.Wall.Unix(), 0)
			changes = append(changes, Token{round.DefaultNamespace, hash, createdAt, false, record.NodeID})
		}
	}
	return changes
}
