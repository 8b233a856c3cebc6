package tokens

import (
	"crypto/sha256"
	"slices"
	"strconv"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// markerKind says why a publisher's unrecorded secret may be a revoked one.
type markerKind string

const (
	// sharingMarker is for a result of Keeper.listUnrecordedHolders.
	sharingMarker markerKind = ""
	// revocationMarker is for a publisher that had no entry when all operators' tokens were revoked.
	revocationMarker markerKind = "revocation"
	// lossMarker is for a publisher whose newest entry may have been in a lost round when all operators' tokens were revoked.
	lossMarker markerKind = "loss"
	// ageMarker is for any other publisher, which may have had an unannounced secret when all operators' tokens were revoked.
	// It applies only to a secret that was stored before its CreatedAt.
	ageMarker markerKind = "age"
	// announcementMarker ends the effect of a revocationMarker or a lossMarker, if the announced secret needs no new entry.
	announcementMarker markerKind = "announcement"
	// rollbackMarker is for a publisher that has returned to format version 3.
	rollbackMarker markerKind = "rollback"
)

// newMarker returns a revoked entry of no secret.
func newMarker(publisher identity.NodeID, kind markerKind) Token {
	return Token{Name: round.DefaultNamespace, Hash: sha256.Sum256(append(publisher[:], kind...)), IsRevoked: true, Publisher: publisher}
}

// newNumberedMarker returns the marker whose number exceeds the count of publisher's entries by offset.
// With offset 1 it is a new one, which offset 0 then finds until publisher gets a further entry.
func (t Table) newNumberedMarker(publisher identity.NodeID, kind markerKind, offset int) Token {
	entryCount := len(t.selectTokens(func(token Token) bool { return token.Publisher == publisher }))
	return newMarker(publisher, kind+markerKind(strconv.Itoa(entryCount+offset)))
}

// markRollback passes a rollbackMarker to addToken if t, the entries of a publisher of format version 3, has a valid one of a later version.
func (t Table) markRollback(addToken func(Token)) {
	if index := slices.IndexFunc(t, func(token Token) bool { return !token.IsRevoked && !token.isOfFormatVersion3() }); index >= 0 {
		addToken(newMarker(t[index].Publisher, rollbackMarker))
	}
}

func (t Table) hasRollbackMarker(publisher identity.NodeID) bool {
	_, isFound := t.findToken(newMarker(publisher, rollbackMarker).Hash)
	return isFound
}

// listRevocationMarkers returns a marker for each other publisher, unless known has one in effect that covers it.
func (k *Keeper) listRevocationMarkers(known Table, mayLackTokens bool) (markers Table) {
	for _, record := range k.context.Directory.ListRecords() {
		id := record.NodeID
		marker := newMarker(id, revocationMarker)
		switch {
		case !record.IsCountersigned() || id == k.context.Config.NodeID:
			continue
		case !known.hasSecretOf(id):
		case mayLackTokens:
			marker = known.newNumberedMarker(id, lossMarker, 1)
		case !known.hasPendingMarker(id):
			marker = known.newNumberedMarker(id, ageMarker, 1)
		default:
			continue
		}
		marker.CreatedAt = time.Unix(k.context.Wall.Unix(), 0)
		markers = append(markers, marker)
	}
	return markers
}

// isRevokedByMarker reports whether hashes is the first secret that publisher announces after its revocationMarker or lossMarker,
// or after an ageMarker that it predates.
func (t Table) isRevokedByMarker(publisher identity.NodeID, hashes operatorHashes) bool {
	_, isFound := t.findOperatorToken(hashes)
	marker, hasAgeMarker := t.findToken(t.newNumberedMarker(publisher, ageMarker, 0).Hash)
	return !isFound && (t.hasPendingMarker(publisher) || hasAgeMarker && !hashes.storedAt.IsZero() && hashes.storedAt.Before(marker.CreatedAt))
}

// hasPendingMarker reports whether publisher has a revocationMarker or a lossMarker, and no later announcement of it is recorded.
func (t Table) hasPendingMarker(publisher identity.NodeID) bool {
	_, hasMarker := t.findToken(newMarker(publisher, revocationMarker).Hash)
	_, hasLossMarker := t.findToken(t.newNumberedMarker(publisher, lossMarker, 0).Hash)
	return hasLossMarker || hasMarker && !t.hasSecretOf(publisher)
}

// hasSecretOf reports whether publisher has the entry of a secret, or an announcementMarker in its place.
func (t Table) hasSecretOf(publisher identity.NodeID) bool {
	markers := []round.Hash{newMarker(publisher, sharingMarker).Hash, newMarker(publisher, revocationMarker).Hash}
	return slices.ContainsFunc(t, func(token Token) bool { return token.Publisher == publisher && !slices.Contains(markers, token.Hash) })
}
