package tokens

import (
	"crypto/sha256"
	"slices"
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
	// announcementMarker ends the effect of a revocationMarker, if the announced secret's only entry names another publisher.
	announcementMarker markerKind = "announcement"
)

// newMarker returns a revoked entry of no secret.
func newMarker(publisher identity.NodeID, kind markerKind) Token {
	return Token{Name: round.DefaultNamespace, Hash: sha256.Sum256(append(publisher[:], kind...)), IsRevoked: true, Publisher: publisher}
}

// listRevocationMarkers returns a marker for each other publisher of which known has no secret, as after the loss of its round.
func (k *Keeper) listRevocationMarkers(known Table) (markers Table) {
	for _, record := range k.context.Directory.ListRecords() {
		id := record.NodeID
		if record.IsCountersigned() && id != k.context.Config.NodeID && !known.hasSecretOf(id) {
			marker := newMarker(id, revocationMarker)
			marker.CreatedAt = time.Unix(k.context.Wall.Unix(), 0)
			markers = append(markers, marker)
		}
	}
	return markers
}

// isRevokedByMarker reports whether hashes is the first secret that publisher announces after its revocationMarker.
func (t Table) isRevokedByMarker(publisher identity.NodeID, hashes operatorHashes) bool {
	_, isFound := t.findOperatorToken(hashes)
	return !isFound && t.hasPendingMarker(publisher)
}

// hasPendingMarker reports whether publisher has a revocationMarker, and no announcement of it is recorded.
func (t Table) hasPendingMarker(publisher identity.NodeID) bool {
	_, hasMarker := t.findToken(newMarker(publisher, revocationMarker).Hash)
	return hasMarker && !t.hasSecretOf(publisher)
}

// hasSecretOf reports whether publisher has the entry of a secret, or an announcementMarker in its place.
func (t Table) hasSecretOf(publisher identity.NodeID) bool {
	markers := []round.Hash{newMarker(publisher, sharingMarker).Hash, newMarker(publisher, revocationMarker).Hash}
	return slices.ContainsFunc(t, func(token Token) bool { return token.Publisher == publisher && !slices.Contains(markers, token.Hash) })
}
