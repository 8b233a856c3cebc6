// Package membership holds the signed registry of members, each member's signed
// record, and the directory of all records.
package membership

import (
	"crypto/ed25519"

	"github.com/cobalt-relay/colonnade/internal/custody"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// Record is a member's signed description of itself. It is immutable.
type Record struct {
	PublicKey ed25519.PublicKey
	NodeID    identity.NodeID
	Sequence  uint64
	// Addresses are multiaddresses without the /p2p suffix.
	Addresses           []string
	UplinkBitsPerSecond int64
	Custody             custody.History
	// Columns is the set advertised for new rounds: that of Custody's last step.
	Columns round.ColumnSet
	// IsPublisher is set if the publisher key countersigned the record.
	IsPublisher bool
}

// IsFullCustody reports whether the member advertises every column for new rounds.
func (r *Record) IsFullCustody() bool { return r.Columns == round.AllColumns() }

// GetColumns returns the columns that the member advertises for a round.
func (r *Record) GetColumns(number round.Number) round.ColumnSet {
	if count := r.Custody.GetCount(number); count != r.Columns.Len() {
		return custody.GetColumns(r.NodeID, count)
	}
	return r.Columns
}
