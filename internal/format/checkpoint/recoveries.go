package checkpoint

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// maxRecoveryEntryCount allows a parent or a nonce for each seat of two committees.
	maxRecoveryEntryCount = 2 * membership.MaxCommitteeSize
	recoveriesDomain      = "colonnade/recoveries/v1"
)

// Recoveries is the section that dates a checkpoint after the disk losses of voters. A voter draws a random nonce
// after such a loss, so it cannot have signed a checkpoint that lists the nonce before. The IDs of the sections form
// a hash chain, which extends that to all later checkpoints.
//
// It is encoded as the number of Parents (2 bytes), Parents (32 each) and Voters (12 each), with big-endian integers.
type Recoveries struct {
	// Parents holds the IDs of the sections that this one may follow.
	Parents []round.Hash
	// Voters holds those that have not confirmed their recovery.
	Voters []Recovery
}

// Recovery is an entry of Recoveries.
type Recovery struct {
	// Prefix is the result of GetVoterPrefix. It only tells a later publisher when to delete the entry.
	Prefix uint32
	Nonce  uint64
}

// GetVoterPrefix returns the first four bytes of id.
func GetVoterPrefix(id identity.NodeID) uint32 { return binary.BigEndian.Uint32(id[:]) }

// GetID returns zero for the zero value, and the parent of a section that has nothing but one parent.
// Otherwise it returns the SHA-256 of "colonnade/recoveries/v1" and the encoding.
func (r Recoveries) GetID() round.Hash {
	if len(r.Voters) == 0 && len(r.Parents) == 0 {
		return round.Hash{}
	}
	if len(r.Voters) == 0 && len(r.Parents) == 1 {
		return r.Parents[0]
	}
	builder := cryptobyte.NewBuilder([]byte(recoveriesDomain))
	r.marshal(builder)
	return sha256.Sum256(builder.BytesOrPanic())
}

// Follows reports whether r was created no earlier than earlier. It is false if two or more IDs lie between them.
func (r Recoveries) Follows(earlier Recoveries) bool {
	id := earlier.GetID()
	return id == round.Hash{} || id == r.GetID() || slices.Contains(r.Parents, id)
}

// HasNonce reports whether r lists nonce.
func (r Recoveries) HasNonce(nonce uint64) bool {
	return slices.ContainsFunc(r.Voters, func(listed Recovery) bool { return listed.Nonce == nonce })
}

// Advance returns a section that lists voters, and follows r and the sections with otherIDs. It keeps the ID of r if it can.
func (r Recoveries) Advance(voters []Recovery, otherIDs ...round.Hash) Recoveries {
	next := Recoveries{Voters: voters[:min(len(voters), maxRecoveryEntryCount)]}
	for _, id := range append([]round.Hash{r.GetID()}, otherIDs...) {
		if id != (round.Hash{}) && !slices.Contains(next.Parents, id) && len(next.Parents) < maxRecoveryEntryCount {
			next.Parents = append(next.Parents, id)
		}
	}
	isUnchanged := len(next.Voters) > 0 && slices.Equal(next.Voters, r.Voters) &&
		!slices.ContainsFunc(next.Parents[1:], func(id round.Hash) bool { return !slices.Contains(r.Parents, id) })
	if isUnchanged {
		return r
	}
	return next
}

func (r *Recoveries) marshal(builder *cryptobyte.Builder) {
	if len(r.Parents) == 0 && len(r.Voters) == 0 {
		return
	}
	builder.AddUint16(uint16(len(r.Parents)))
	for _, parent := range r.Parents {
		builder.AddBytes(parent[:])
	}
	for _, voter := range r.Voters {
		builder.AddUint32(voter.Prefix)
		builder.AddUint64(voter.Nonce)
	}
}

func (r *Recoveries) unmarshal(input *cryptobyte.String) bool {
	var parentCount uint16
	if !input.ReadUint16(&parentCount) || parentCount > maxRecoveryEntryCount || input.Empty() {
		return false
	}
	for range parentCount {
		var parent round.Hash
		if !input.CopyBytes(parent[:]) {
			return false
		}
		r.Parents = append(r.Parents, parent)
	}
	for !input.Empty() && len(r.Voters) < maxRecoveryEntryCount {
		var voter Recovery
		if !input.ReadUint32(&voter.Prefix) || !input.ReadUint64(&voter.Nonce) {
			return false
		}
		r.Voters = append(r.Voters, voter)
	}
	return true
}
