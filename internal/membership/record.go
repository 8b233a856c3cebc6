// Package membership holds the signed registry of members, each member's signed
// record, and the directory of all records.
package membership

import (
	"cmp"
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

	// encoded and fingerprint are set only for a signed record.
	encoded     []byte
	fingerprint uint64
}

// NewRecord returns an unsigned record with sequence 1. Its fields may be set
// until it is signed or shared.
func NewRecord(publicKey ed25519.PublicKey, addresses []string, uplinkBitsPerSecond int64, history custody.History) *Record {
	id := identity.DeriveNodeID(publicKey)
	return &Record{
		PublicKey: publicKey, NodeID: id, Sequence: 1, Addresses: addresses, UplinkBitsPerSecond: uplinkBitsPerSecond,
		Custody: history, Columns: custody.GetColumns(id, history.GetCurrentCount()),
	}
}

// Supersedes reports whether r replaces other, an earlier record of the same
// member or nil. The order is total. The highest count ever advertised comes
// before the sequence number, so a member that lost its disk cannot erase that
// advertisement before it has recovered it.
func (r *Record) Supersedes(other *Record) bool {
	return other == nil || cmp.Or(cmp.Compare(r.Custody.GetCount(0), other.Custody.GetCount(0)),
		cmp.Compare(r.Sequence, other.Sequence), cmp.Compare(r.fingerprint, other.fingerprint)) > 0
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
