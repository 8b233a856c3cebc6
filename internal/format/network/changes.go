package network

import (
	"crypto/ed25519"
	"encoding/json"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// SignedChange is the content of an update of a File.
type SignedChange struct {
	Version uint64
	Change
}

// ListChanges decodes every update of f, in the order of their versions.
func (f *File) ListChanges() (changes []SignedChange) {
	for _, update := range f.updates {
		var body updateBody
		_ = json.Unmarshal(update.encoded[updatePrefixBytes:len(update.encoded)-ed25519.SignatureSize], &body) // applyUpdate has decoded it.
		changes = append(changes, SignedChange{update.version, body.Change})
	}
	return changes
}

// GetBaseID returns the ID of BaseHeader, or the zero ID without one.
func (c Change) GetBaseID() round.ID {
	header, err := round.DecodeHeader(c.BaseHeader)
	if err != nil {
		return round.ID{}
	}
	return header.ID
}

// GetPrefix returns f without the updates after version.
func (f *File) GetPrefix(version uint64) (*File, error) {
	return f.WithoutUpdates().ApplyUpdates(slices.Concat(f.ListUpdatesAfter(0)[:f.CountUpdatesUpTo(version)]...))
}
