package tokens

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// maxOperatorTokenCount bounds the operators' tokens ever recorded. Each publisher
	// adds up to three for each new token file, and up to two for each new publisher key.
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
	case core.DirectoryChanged, core.ConfigurationChanged:
		k.setTable(k.table) // markedID depends on both.
		maps.DeleteFunc(k.operatorHashes, func(id identity.NodeID, _ operatorHashes) bool { return !k.hasCurrentKey(id) })
	case core.PeerDisconnected:
		delete(k.operatorHashes, event.Peer)
	case core.MessageReceived:
		if message, isToken := event.Message.(*wire.OperatorToken); isToken {
			if record := k.context.Directory.GetRecord(event.Peer); record != nil && record.IsPublisher {
				hashes := operatorHashes{keyed: round.Hash(message.Hash), earlier: message.EarlierHashes}
				copy(hashes.secret[:], message.SecretHash)
				copy(hashes.owner[:], message.OwnerHash)
				if message.AgeSeconds > 0 {
					hashes.storedAt = k.context.Wall.Add(-time.Duration(message.AgeSeconds) * time.Second)
				}
				k.operatorHashes[event.Peer] = hashes
			}
		}
	}
}

// announceOperatorToken runs periodically, since either side may learn only later
// that the other is a publisher.
func (k *Keeper) announceOperatorToken() {
	announcement := k.newAnnouncement()
	for _, record := range k.context.Directory.ListPublishers() {
		if k.context.Peers.Get(record.NodeID) != nil {
			k.context.Send(record.NodeID, announcement)
		}
	}
}

func (k *Keeper) newAnnouncement() *wire.OperatorToken {
	hashes := k.operator.getHashes(k.context.Config)
	if token, isRecorded := k.table.resolveOperatorToken(k.context.Config.NodeID, hashes); isRecorded && token.IsRevoked {
		hashes.keyed = token.Hash // A publisher of format version 3 would record an unknown HMAC as valid.
	}
	announcement := &wire.OperatorToken{Hash: hashes.keyed[:], SecretHash: hashes.secret[:], OwnerHash: hashes.owner[:], EarlierHashes: hashes.earlier}
	if !hashes.storedAt.IsZero() {
		announcement.AgeSeconds = uint32(max(0, k.context.Wall.Sub(hashes.storedAt)/time.Second))
	}
	return announcement
}

// listOperatorChanges returns what makes the table hold each publisher's current
// operator token, and no other. A sole publisher needs its entry too, so that a later one can revoke it.
// Each secret also gets an entry of format version 3, which a publisher can check and replace after a rollback.
func (k *Keeper) listOperatorChanges() Table {
	config, publishers := k.context.Config, k.context.Directory.ListPublishers()
	recorded := k.table.selectTokens(Token.IsOperator).mergeTable(k.listUndecided().selectTokens(Token.IsOperator))
	changes := recorded.revokeTokens(func(token Token) bool {
		return !token.IsRevoked && k.isFormerPublisher(token.Publisher) && !k.mayAwaitRotatedKey(recorded, token.Publisher)
	})
	isKeyRotated := k.isKeyRotated()
	addToken := func(token Token) {
		_, isRecorded := recorded.findToken(token.Hash)
		if !isRecorded && len(recorded) < maxOperatorTokenCount {
			token.CreatedAt = time.Unix(k.context.Wall.Unix(), 0)
			changes = append(changes, token)
		}
	}
	for _, record := range publishers {
		hashes, isKnown := k.operatorHashes[record.NodeID]
		if record.NodeID == config.NodeID && k.operator.Secret != "" {
			hashes, isKnown = k.operator.getHashes(config), true
		}
		if !isKnown {
			continue
		}
		if recorded.hasPendingMarker(record.NodeID) && !recorded.isRevokedByMarker(record.NodeID, hashes) {
			addToken(recorded.newNumberedMarker(record.NodeID, announcementMarker, 1))
		}
		own := recorded.selectTokens(func(token Token) bool { return token.Publisher == record.NodeID })
		keyed := Token{Name: round.DefaultNamespace, Hash: hashes.keyed, Publisher: record.NodeID}
		if hashes.isOfFormatVersion3() {
			changes = append(changes, recorded.listReplaced(own, hashes.keyed, config)...)
			keyed.IsRevoked = recorded.isRevokedByMarker(record.NodeID, hashes)
			// After a key rotation, the HMAC of a revoked secret is unknown too.
			if !isKeyRotated || len(own) == 0 || len(own.selectRevoked()) < len(own) {
				addToken(keyed)
			}
			own.markRollback(addToken)
			continue
		}
		current, isRecorded := recorded.resolveOperatorToken(record.NodeID, hashes)
		if !isRecorded {
			changes = append(changes, own.revokeTokens(func(token Token) bool {
				return !hashes.hasHMAC(token.Hash) && !token.IsRevoked && !token.hasSameOwner(current)
			})...)
			current.IsRevoked = current.IsRevoked || k.isPresumedRevoked(recorded, record.NodeID, hashes)
			addToken(current)
		}
		if current.IsRevoked {
			continue
		}
		addToken(keyed)
		// The HMAC entry of a shared secret names one publisher. Each other needs an entry that listReplaced can relate to it.
		if shared, isFound := recorded.findToken(hashes.keyed); isFound && shared.Publisher != record.NodeID {
			addToken(operatorHashes{secret: hashes.keyed, owner: hashes.owner}.newToken(record.NodeID))
		}
	}
	for _, publisher := range k.listUnrecordedHolders(recorded) {
		addToken(newMarker(publisher, sharingMarker))
	}
	return changes
}

// isPresumedRevoked reports whether a secret of publisher has no entry, and must be recorded as revoked.
func (k *Keeper) isPresumedRevoked(recorded Table, publisher identity.NodeID, hashes operatorHashes) bool {
	return k.isRevokedUnderEarlierKey(recorded, publisher, hashes) || recorded.isRevokedByMarker(publisher, hashes)
}

// isRevokedUnderEarlierKey reports whether a secret without an entry counts as one that was revoked before a key rotation.
func (k *Keeper) isRevokedUnderEarlierKey(recorded Table, publisher identity.NodeID, hashes operatorHashes) bool {
	if _, isFound := recorded.findOperatorToken(hashes); isFound {
		return false
	}
	_, isRevoked := recorded.findEarlierRevocation(hashes, k.isFormerPublisher)
	// In format version 3, a sole publisher's valid token has no entry.
	return isRevoked || k.mayBeRevokedUnderLostKey(recorded, publisher, hashes) ||
		len(k.context.Directory.ListPublishers()) > 1 && k.isKeyRotated() && recorded.mayRevokeUnderEarlierKey(publisher, hashes)
}

// mayBeRevokedUnderLostKey reports whether hashes is a new publisher's first secret, is chosen and lacks
// the HMAC under an earlier key, while a request has revoked all operators' tokens and a revoked one is chosen too.
func (k *Keeper) mayBeRevokedUnderLostKey(recorded Table, publisher identity.NodeID, hashes operatorHashes) bool {
	revokedKeys := map[string]bool{}
	for _, earlier := range k.context.Config.EarlierConfigurations {
		if earlier.IsRevoked {
			revokedKeys[string(earlier.PublisherKey)] = true
		}
	}
	return len(hashes.earlier)/len(round.Hash{}) < len(revokedKeys) && hashes.secret == hashes.keyed && !recorded.hasSecretOf(publisher) &&
		!recorded.getRevocationTimes()[round.DefaultNamespace].isZero() &&
		slices.ContainsFunc(recorded.selectTokens(Token.IsOperator).selectRevoked(), recorded.hasKeyedVerifier)
}

// listUnrecordedHolders returns the silent publishers without an entry that may share a revoked secret of format
// version 3. Each gets a revoked entry of no secret, so that mayRevokeUnderEarlierKey applies to it.
// A node that first ran with a rotated key is a new publisher.
func (k *Keeper) listUnrecordedHolders(recorded Table) (holders []identity.NodeID) {
	if !slices.ContainsFunc(recorded.selectRevoked(), Token.isOfFormatVersion3) {
		return nil
	}
	isKeyRotated := k.isKeyRotated()
	for _, record := range k.context.Directory.ListRecords() {
		if id := record.NodeID; (record.HasRevokedKey || record.IsPublisher && !isKeyRotated) && id != k.context.Config.NodeID &&
			k.context.Peers.Get(id) == nil && !slices.ContainsFunc(recorded, func(token Token) bool { return token.Publisher == id }) {
			holders = append(holders, id)
		}
	}
	return holders
}

func (k *Keeper) isKeyRotated() bool {
	return slices.ContainsFunc(k.context.Config.EarlierConfigurations, func(earlier round.Configuration) bool { return earlier.IsRevoked })
}

// isSuspended reports whether the key has been rotated, and no holder of a valid secret is known to have the current one.
func (k *Keeper) isSuspended(hashes operatorHashes) bool {
	if !k.isKeyRotated() {
		return false
	}
	token, isFound := k.table.selectTokens(func(token Token) bool { return k.hasCurrentKey(token.Publisher) }).findOperatorToken(hashes)
	// Only the HMAC under the current key shows that a publisher of format version 3 still has the secret.
	_, isAnnounced := k.table.findToken(hashes.keyed)
	return !isFound || token.IsRevoked || !isAnnounced && k.table.hasRollbackMarker(token.Publisher)
}

func (k *Keeper) hasCurrentKey(id identity.NodeID) bool {
	record := k.context.Directory.GetRecord(id)
	return record != nil && record.IsPublisher
}

// mayBeRecordedUnderEarlierKey reports whether credential, which matches no entry, may be
// a valid secret whose only verifier is its HMAC under a revoked publisher key.
func (k *Keeper) mayBeRecordedUnderEarlierKey(credential Credential) bool {
	if !k.isKeyRotated() {
		return false
	}
	valid := k.table.selectTokens(func(token Token) bool {
		return token.IsOperator() && !token.IsRevoked && !k.isRecordedUnderCurrentKey(token.Publisher)
	})
	return slices.ContainsFunc(valid, func(token Token) bool {
		return !slices.ContainsFunc(valid, func(other Token) bool {
			// Only a generated secret has an unkeyed verifier, and only a chosen one has nothing but keyed ones.
			return other.Publisher == token.Publisher && !other.isOfFormatVersion3() && (credential.isGenerated() || !k.table.hasKeyedVerifier(other))
		})
	})
}

// isRecordedUnderCurrentKey reports whether a publisher has the current key, and no announcement of it is awaited or uncommitted.
func (k *Keeper) isRecordedUnderCurrentKey(id identity.NodeID) bool {
	if id == k.context.Config.NodeID {
		return true
	}
	_, isRecorded := k.table.findToken(k.operatorHashes[id].keyed)
	return k.hasCurrentKey(id) && (isRecorded || k.context.Peers.Get(id) == nil)
}

// isFormerPublisher reports whether a node has signed a record as a member, or has left the
// registry. A missing record shows nothing, nor does a publisher key that awaits its replacement.
// This node's entry is left to its successor, which may hold the same secret.
func (k *Keeper) isFormerPublisher(id identity.NodeID) bool {
	if id == k.context.Config.NodeID {
		return false
	}
	if record := k.context.Directory.GetRecord(id); record != nil {
		return !record.IsCountersigned()
	}
	registry := k.getRegistry()
	return registry != nil && !registry.HasMember(id)
}

// mayAwaitRotatedKey reports whether a member may run format version 3, and its valid entries are all older than
// the current publisher key. Until it has that key, a publisher of that version signs a member's record.
func (k *Keeper) mayAwaitRotatedKey(recorded Table, id identity.NodeID) bool {
	isRolledBack := recorded.hasRollbackMarker(id)
	return k.context.Directory.GetRecord(id) != nil && !slices.ContainsFunc(recorded, func(token Token) bool {
		return token.Publisher == id && !token.IsRevoked &&
			(!token.isOfFormatVersion3() && !isRolledBack || !k.context.Config.IsKeyRevoked(token.changedAt.configuration))
	})
}
