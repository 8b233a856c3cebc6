package membership

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Record is a member's signed description of itself. It is immutable.
type Record struct {
	PublicKey ed25519.PublicKey
	NodeID    identity.NodeID
	// Sequence rises with every record, and CustodySequence with every change of
	// Custody that the member made while it knew its newest record.
	Sequence, CustodySequence uint64
	// Addresses are multiaddresses without the /p2p suffix.
	Addresses []string
	// UplinkBitsPerSecond and DownlinkBitsPerSecond are the member's coarse claims.
	// The downlink is 0 in a version 1 record.
	UplinkBitsPerSecond, DownlinkBitsPerSecond int64
	// SoftwareVersion is printable ASCII. It is empty in a version 1 record.
	SoftwareVersion string
	Custody         custody.History
	// Columns is the set advertised for new rounds: that of Custody's last step.
	Columns round.ColumnSet
	// OfferedCount is the member's offer, or 0. It differs from ConfiguredCount if an offer through
	// the API has replaced the configured one. The member then recovers both after a disk loss.
	OfferedCount, ConfiguredCount int
	// HasTypicalRates is set if the link is not measured yet, or is like most others.
	// Directory.GetUplink and Directory.GetDownlink then replace both claims.
	HasTypicalRates bool
	// IsPublisher is set if the publisher key countersigned the record, and
	// HasRevokedKey instead once ApplyRevocation has found that key replaced.
	IsPublisher, HasRevokedKey bool
	// KeyConfiguration is a configuration version that has the countersigning key.
	KeyConfiguration uint64

	// encoded and fingerprint are set only for a signed record.
	encoded     []byte
	fingerprint uint64
	// unlimited is the original of a copy from ApplyLimit, and otherwise nil.
	unlimited *Record
}

// NewRecord returns an unsigned record with sequence 1 and a symmetric link. Its
// fields may be set until it is signed or shared.
func NewRecord(publicKey ed25519.PublicKey, addresses []string, uplinkBitsPerSecond int64, history custody.History) *Record {
	id := identity.DeriveNodeID(publicKey)
	return &Record{
		PublicKey: publicKey, NodeID: id, Sequence: 1, Addresses: addresses,
		UplinkBitsPerSecond: uplinkBitsPerSecond, DownlinkBitsPerSecond: uplinkBitsPerSecond,
		Custody: history, Columns: custody.GetColumns(id, history.GetCurrentCount()),
	}
}

// Supersedes reports whether r replaces other, an earlier record of the same
// member or nil. The order is total. The highest count ever advertised and
// CustodySequence come before Sequence, so a member with an empty or old disk
// cannot erase an advertisement before it has recovered it.
func (r *Record) Supersedes(other *Record) bool {
	r, other = r.GetUnlimited(), other.GetUnlimited()
	return other == nil || cmp.Or(cmp.Compare(r.Custody.GetCount(0), other.Custody.GetCount(0)),
		cmp.Compare(r.CustodySequence, other.CustodySequence), cmp.Compare(r.Sequence, other.Sequence), cmp.Compare(r.fingerprint, other.fingerprint)) > 0
}

// Difference says how much two records of one member differ.
type Difference int

// The differences.
const (
	// NoDifference allows only another Sequence.
	NoDifference Difference = iota
	// MinorDifference is one of an ordinary member's link rates, or of the software version. No read depends on those.
	MinorDifference
	// MajorDifference is one of addresses, custody or role, or a first record.
	// It is also one of a full-custody node's link rates, on which every node's plan of a round depends.
	MajorDifference
)

// CompareContent returns how r differs from other, a record of the same member or nil.
func (r *Record) CompareContent(other *Record) Difference {
	switch {
	case other == nil || !slices.Equal(r.Addresses, other.Addresses) || !slices.Equal(r.Custody, other.Custody) ||
		r.OfferedCount != other.OfferedCount || r.ConfiguredCount != other.ConfiguredCount ||
		r.CustodySequence != other.CustodySequence || r.IsPublisher != other.IsPublisher || r.KeyConfiguration != other.KeyConfiguration:
		return MajorDifference
	case !r.HasSameRates(other) && r.IsFullCustody():
		return MajorDifference
	case !r.HasSameRates(other) || r.SoftwareVersion != other.SoftwareVersion:
		return MinorDifference
	default:
		return NoDifference
	}
}

// HasSameRates reports whether r and other state the same link rates.
func (r *Record) HasSameRates(other *Record) bool {
	return r.UplinkBitsPerSecond == other.UplinkBitsPerSecond && r.DownlinkBitsPerSecond == other.DownlinkBitsPerSecond &&
		r.HasTypicalRates == other.HasTypicalRates
}

// ApplyRevocation returns r, or a copy without IsPublisher if its countersigning
// key is revoked. The copy has the same encoding.
func (r *Record) ApplyRevocation(parameters round.Parameters) *Record {
	if !r.IsPublisher || !parameters.IsKeyRevoked(r.KeyConfiguration) {
		return r
	}
	revoked := *r
	revoked.IsPublisher, revoked.HasRevokedKey = false, true
	return &revoked
}

// CanVote reports whether the member's seat counts. A publisher runs no voter, whichever key it has.
// r may be nil.
func (r *Record) CanVote() bool { return r == nil || !r.IsPublisher && !r.HasRevokedKey }

// NewCurrentDirectory is NewDirectory after Record.ApplyRevocation.
func NewCurrentDirectory(records []*Record, parameters round.Parameters) *Directory {
	return NewDirectory(applyRevocations(records, parameters))
}

// WithCurrentRecords is WithRecords after Record.ApplyRevocation.
func (d *Directory) WithCurrentRecords(records []*Record, parameters round.Parameters) *Directory {
	return d.WithRecords(applyRevocations(records, parameters))
}

func applyRevocations(records []*Record, parameters round.Parameters) []*Record {
	current := make([]*Record, len(records))
	for index, record := range records {
		current[index] = record.ApplyRevocation(parameters)
	}
	return current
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
