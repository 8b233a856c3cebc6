package invitation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

// The reasons for which an invitation admits no further node.
var (
	ErrExpired = errors.New("the code has expired")
	ErrUsed    = errors.New("the code has admitted a node already, or was revoked")
)

// Ledger is the set of the invitations that are used or revoked. A registry holds it as a section.
//
// The encoding is horizon (8 bytes), and then each batch in ascending order as ExpiresAt (8), Nonce (8)
// and a bitmap of its indexes after its length (2). So a sheet of 6,000 invitations takes 776 bytes.
type Ledger struct {
	// horizon is the latest expiry of the pruned batches. All invitations that expire by
	// then are refused, so that a clock which was set back cannot make them valid again.
	horizon uint64
	bitmaps map[Batch][]byte
}

// ReadLedger returns the ledger of registry, which may be nil.
func ReadLedger(registry *membership.Registry) (*Ledger, error) {
	ledger := &Ledger{bitmaps: map[Batch][]byte{}}
	input := cryptobyte.String(slices.Clone(registry.GetSections()[membership.SectionUsedInvitations]))
	isValid := input.Empty() || input.ReadUint64(&ledger.horizon)
	for isValid && !input.Empty() {
		var batch Batch
		var bitmap cryptobyte.String
		isValid = input.ReadUint64(&batch.ExpiresAt) && input.ReadUint64(&batch.Nonce) && input.ReadUint16LengthPrefixed(&bitmap)
		ledger.bitmaps[batch] = slices.Clip(bitmap)
	}
	if !isValid {
		return nil, fmt.Errorf("the used invitations of registry version %d are truncated", registry.GetHead().Version)
	}
	return ledger, nil
}

// Encode returns the registry's section.
func (l *Ledger) Encode() []byte {
	encoded := binary.BigEndian.AppendUint64(nil, l.horizon)
	for _, batch := range slices.SortedFunc(maps.Keys(l.bitmaps), Batch.compare) {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, batch.ExpiresAt), batch.Nonce)
		encoded = append(binary.BigEndian.AppendUint16(encoded, uint16(len(l.bitmaps[batch]))), l.bitmaps[batch]...)
	}
	return encoded
}

// CheckOpen returns an error that wraps ErrUsed or ErrExpired unless id can still admit a node.
func (l *Ledger) CheckOpen(id ID, now time.Time) error {
	if bitmap := l.bitmaps[id.Batch]; int(id.Index/8) < len(bitmap) && bitmap[id.Index/8]&(1<<(id.Index%8)) != 0 {
		return ErrUsed
	}
	if id.ExpiresAt <= l.horizon || id.IsExpired(now) {
		return fmt.Errorf("%w, at %s", ErrExpired, id.GetExpiry().Format(time.RFC3339))
	}
	return nil
}

// MarkUsed adds id.
func (l *Ledger) MarkUsed(id ID) {
	bitmap := l.bitmaps[id.Batch]
	bitmap = append(bitmap, make([]byte, max(0, int(id.Index/8)+1-len(bitmap)))...)
	bitmap[id.Index/8] |= 1 << (id.Index % 8)
	l.bitmaps[id.Batch] = bitmap
}

// Prune removes the batches that have expired.
func (l *Ledger) Prune(now time.Time) {
	for batch := range l.bitmaps {
		if batch.IsExpired(now) {
			l.horizon = max(l.horizon, batch.ExpiresAt)
			delete(l.bitmaps, batch)
		}
	}
}
