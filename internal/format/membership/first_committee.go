package membership

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// firstCommitteeFormat starts an encoded registry that carries the first committee:
// this byte and the committee, after its length (2 bytes), precede the head. The
// committee has its own signature, so the head does not cover it.
const firstCommitteeFormat = 3

// IsFirst reports whether c is the network's first committee, without whose consent no chain starts.
func (c *Committee) IsFirst() bool { return c != nil && c.Version == 1 }

// GetFirstCommittee returns the network's first committee, or nil if the registry does not carry it.
func (r *Registry) GetFirstCommittee() *Committee {
	switch {
	case r == nil:
		return nil
	case r.committee.IsFirst():
		return r.committee
	default:
		return r.firstCommittee
	}
}

// inheritFirstCommittee takes the first committee from previous, which may be nil. A
// network needs a publisher and a voter, so the first registry with two seats sets it.
//
// A chain that starts again after a total wipe needs that committee too. So after the launch, which gives
// registries a time as their version, the present committee replaces it once over a fifth of its seats have left.
func (r *Registry) inheritFirstCommittee(key ed25519.PrivateKey, networkID round.Hash, previous *Registry) (err error) {
	if previous == nil {
		return nil
	}
	r.firstCommittee = previous.firstCommittee
	isNew := previous.head.Version == 1 && len(previous.members) == 0
	first := previous.GetFirstCommittee()
	hasLeft := first != nil && r.head.Version >= round.MinClockVersion && 5*len(slices.DeleteFunc(slices.Clone(first.Seats), r.HasMember)) > len(first.Seats)
	if r.committee != nil && (isNew || hasLeft || r.firstCommittee != nil && len(r.firstCommittee.Seats) == 1) {
		r.firstCommittee, err = signCommitteeList(key, networkID, 1, r.committee.Seats)
	} else if first != nil && first.Verify(networkID, identity.GetPublicKey(key)) != nil {
		r.firstCommittee, err = signCommitteeList(key, networkID, 1, first.Seats) // The key was rotated.
	}
	return err
}

func (r *Registry) encodeFirstCommittee() []byte {
	if r.firstCommittee == nil {
		return nil
	}
	encoded := r.firstCommittee.encoded
	return append(binary.BigEndian.AppendUint16([]byte{firstCommitteeFormat}, uint16(len(encoded))), encoded...)
}

// cutFirstCommittee returns the verified first committee of update, or nil, and the bytes after it.
func cutFirstCommittee(networkID round.Hash, registryKey ed25519.PublicKey, update []byte) (*Committee, []byte, error) {
	if len(update) == 0 || update[0] != firstCommitteeFormat {
		return nil, update, nil
	}
	remaining, list := cryptobyte.String(update[1:]), cryptobyte.String(nil)
	remaining.ReadUint16LengthPrefixed(&list) // Truncated input leaves list empty, which is invalid.
	committee, err := decodeCommitteeList(list)
	if err == nil {
		err = committee.Verify(networkID, registryKey)
	}
	if err == nil && !committee.IsFirst() {
		err = fmt.Errorf("first committee has version %d, expected 1", committee.Version)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidRegistry, err)
	}
	return committee, remaining, nil
}
