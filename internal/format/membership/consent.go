package membership

import (
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// A seal waits for most custodians of a column, and a silent one cannot be told from one
// that is cut off. So members must not choose their own weight: the registry consents to a
// custody count for each, Member.MaxGroupCount. An honest node advertises no more, and a
// Directory with a registry shows no more of any record.

const (
	// MaxLimitedStake bounds the stake of a member with a MaxGroupCount, which is encoded in the stake's first byte.
	MaxLimitedStake = 1<<limitShift - 1
	// That byte is limitOffset plus the count, which is above that of any stake and below that of removedStake.
	limitShift, limitOffset = 56, 128 - custody.MinGroupCount
)

// GetConsentedCount returns the highest custody count that the member may advertise.
func (m Member) GetConsentedCount() int {
	if m.MaxGroupCount == 0 {
		return round.ColumnCount
	}
	return m.MaxGroupCount
}

// GetConsentedCount is that of the member id, or custody.MinGroupCount if id is no member.
func (r *Registry) GetConsentedCount(id identity.NodeID) int {
	if member, isMember := r.GetMember(id); isMember {
		return member.GetConsentedCount()
	}
	return custody.MinGroupCount
}

// encodeStake returns the 8 bytes that hold Stake and MaxGroupCount.
func (m Member) encodeStake() uint64 {
	if m.MaxGroupCount == 0 {
		return m.Stake
	}
	return uint64(limitOffset+m.MaxGroupCount)<<limitShift | m.Stake
}

// decodeStake is the inverse of encodeStake. It leaves any other value in Stake.
func (m *Member) decodeStake(encoded uint64) {
	m.Stake = encoded
	if count := int(encoded>>limitShift) - limitOffset; count >= custody.MinGroupCount && count <= round.ColumnCount {
		m.Stake, m.MaxGroupCount = encoded&MaxLimitedStake, count
	}
}

// GetUnlimited returns r with the custody that its member signed. r may be nil.
func (r *Record) GetUnlimited() *Record {
	if r == nil || r.unlimited == nil {
		return r
	}
	return r.unlimited
}

// ApplyLimit returns r as it was signed, or a copy with at most groupCount columns in each
// round and the same encoding. A publisher needs no consent, so ApplyRevocation must come first.
func (r *Record) ApplyLimit(groupCount int) *Record {
	signed := r.GetUnlimited()
	if signed.Custody.GetCount(0) <= groupCount || signed.IsPublisher {
		return signed
	}
	if r != signed && r.Custody.GetCount(0) == groupCount {
		return r
	}
	limited := *signed
	limited.Custody, limited.unlimited = signed.Custody.Limit(groupCount), signed
	limited.Columns = custody.GetColumns(r.NodeID, limited.Custody.GetCurrentCount())
	return &limited
}
