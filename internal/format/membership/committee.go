package membership

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// MaxCommitteeSize bounds the seats of a committee.
	MaxCommitteeSize = 255
	// MaxCommitteeBytes bounds the result of Committee.Encode.
	MaxCommitteeBytes = RegistryHeadBytes + MaxCommitteeSize*memberBytes

	committeeListFormat = 2
	committeeDomain     = "colonnade/committee/v1"
	seatsOffset         = 1 + 8
	seatBytes           = len(identity.NodeID{})
)

// ErrInvalidCommittee is wrapped by every error about a committee's encoding or signature.
var ErrInvalidCommittee = errors.New("invalid committee")

// Committee is the signed set of members that grant terms and sign receipts. It
// is immutable. A nil Committee has no seats.
//
// The default committee is a whole registry of format 1, and is encoded as its
// file. A list is encoded as the byte 2, Version (8, big-endian), Seats (32 each),
// and the registry key's signature (64) over a domain string, the network ID and
// those fields.
type Committee struct {
	// Version is that of the first registry with this committee.
	Version uint64
	// Seats is in ascending order. The seat of a publisher does not count.
	Seats []identity.NodeID
	// Hash is the SHA-256 of the encoding.
	Hash round.Hash

	encoded []byte
}

// GetCommittee returns the registry's committee. It is nil if the registry has no
// list, and no members or more than MaxCommitteeSize.
func (r *Registry) GetCommittee() *Committee {
	if r == nil {
		return nil
	}
	return r.committee
}

func (r *Registry) seatDefaultCommittee() {
	if r.committee != nil || len(r.members) == 0 || len(r.members) > MaxCommitteeSize {
		return
	}
	encoded := appendMembers(r.head.Encode(), r.members)
	r.committee = &Committee{Version: r.head.Version, Hash: sha256.Sum256(encoded), encoded: encoded}
	for _, member := range r.members {
		r.committee.Seats = append(r.committee.Seats, member.NodeID)
	}
}

// encodeCommitteeList returns the list after its length, or nil without a list.
func (r *Registry) encodeCommitteeList() []byte {
	if !r.committee.IsList() {
		return nil
	}
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(r.committee.encoded))), r.committee.encoded...)
}

func signCommitteeList(key ed25519.PrivateKey, networkID round.Hash, version uint64, seats []identity.NodeID) (*Committee, error) {
	encoded := binary.BigEndian.AppendUint64([]byte{committeeListFormat}, version)
	for _, id := range slices.SortedFunc(slices.Values(seats), identity.NodeID.Compare) {
		encoded = append(encoded, id[:]...)
	}
	return decodeCommitteeList(append(encoded, ed25519.Sign(key, getSignedMessage(committeeDomain, networkID, encoded))...))
}

// DecodeCommittee parses a copy of encoded and does not check the signature.
func DecodeCommittee(encoded []byte) (*Committee, error) {
	if len(encoded) < RegistryHeadBytes || encoded[0] != registryFormat {
		return decodeCommitteeList(encoded)
	}
	head, err := DecodeRegistryHead(encoded[:RegistryHeadBytes])
	if memberCount := (len(encoded) - RegistryHeadBytes) / memberBytes; err != nil || memberCount == 0 ||
		memberCount > MaxCommitteeSize || len(encoded) != RegistryHeadBytes+memberCount*memberBytes {
		return nil, fmt.Errorf("%w: %d bytes are not a registry of 1 to %d members", ErrInvalidCommittee, len(encoded), MaxCommitteeSize)
	}
	registry := &Registry{head: head}
	for member := range slices.Chunk(encoded[RegistryHeadBytes:], memberBytes) {
		registry.members = append(registry.members, decodeMember(member))
	}
	if err := registry.validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidCommittee, err)
	}
	registry.seatDefaultCommittee()
	return registry.committee, nil
}

func decodeCommitteeList(encoded []byte) (*Committee, error) {
	if len(encoded) > 0 && encoded[0] > committeeListFormat {
		return nil, fmt.Errorf("committee of format %d %w", encoded[0], round.ErrUnverifiable)
	}
	seatCount := (len(encoded) - seatsOffset - ed25519.SignatureSize) / seatBytes
	seatsEnd := seatsOffset + seatCount*seatBytes
	if seatCount < 1 || seatCount > MaxCommitteeSize || len(encoded) != seatsEnd+ed25519.SignatureSize || encoded[0] != committeeListFormat {
		return nil, fmt.Errorf("%w: %d bytes are not a list of 1 to %d seats", ErrInvalidCommittee, len(encoded), MaxCommitteeSize)
	}
	committee := &Committee{Version: binary.BigEndian.Uint64(encoded[1:]), Hash: sha256.Sum256(encoded), encoded: slices.Clone(encoded)}
	for seat := range slices.Chunk(encoded[seatsOffset:seatsEnd], seatBytes) {
		id := identity.NodeID(seat)
		if count := len(committee.Seats); count > 0 && committee.Seats[count-1].Compare(id) >= 0 {
			return nil, fmt.Errorf("%w: node %s is repeated or out of order", ErrInvalidCommittee, id)
		}
		committee.Seats = append(committee.Seats, id)
	}
	return committee, nil
}

// Encode returns the committee's encoding, which the caller must not modify.
func (c *Committee) Encode() []byte { return c.encoded }

// Verify checks the committee's signature.
func (c *Committee) Verify(networkID round.Hash, registryKey ed25519.PublicKey) error {
	domain, signed := registryDomain, c.encoded[:RegistryHeadBytes]
	if c.IsList() {
		domain, signed = committeeDomain, c.encoded
	}
	body := signed[:len(signed)-ed25519.SignatureSize]
	if !signature.Verify(registryKey, getSignedMessage(domain, networkID, body), signed[len(body):]) {
		return fmt.Errorf("%w: version %d is not signed by the registry key of network %s", ErrInvalidCommittee, c.Version, networkID)
	}
	return nil
}

// IsList reports whether c is a list, and not the default committee.
func (c *Committee) IsList() bool { return c != nil && c.encoded[0] == committeeListFormat }

// HasSeat reports whether id has a seat.
func (c *Committee) HasSeat(id identity.NodeID) bool {
	if c == nil {
		return false
	}
	_, hasSeat := slices.BinarySearchFunc(c.Seats, id, identity.NodeID.Compare)
	return hasSeat
}

// HasSameSeats reports whether c and other, neither of which is nil, have equal Seats.
func (c *Committee) HasSameSeats(other *Committee) bool { return slices.Equal(c.Seats, other.Seats) }

// ListVoters returns the seats without those whose record is a publisher's.
func (c *Committee) ListVoters(directory *Directory) []identity.NodeID {
	if c == nil {
		return nil
	}
	voters := slices.Clone(c.Seats)
	for _, record := range directory.ListNonVoters() {
		if index := slices.Index(voters, record.NodeID); index >= 0 {
			voters = slices.Delete(voters, index, index+1)
		}
	}
	return voters
}

// GetQuorum returns the least number that is more than half of voterCount.
func GetQuorum(voterCount int) int { return voterCount/2 + 1 }

// GetElectionQuorum returns the least number that is more than three fifths of
// voterCount. From four voters on, it shares at least two with every quorum.
func GetElectionQuorum(voterCount int) int { return voterCount*3/5 + 1 }

// IntersectsEveryQuorum reports whether any count voters include one of each quorum. A committee
// that seats only publishers has no voter that could remember its successor.
func IntersectsEveryQuorum(count, voterCount int) bool { return count > 0 && 2*count >= voterCount }

// QuorumStatus describes how close a committee is to losing its quorum.
type QuorumStatus struct {
	VoterCount int `json:"voter_count"`
	Quorum     int `json:"quorum"`
	LiveCount  int `json:"live_count"`
	// Margin is the number of live voters that may still fail. It is negative without a quorum.
	Margin int `json:"margin"`
	// ElectionQuorum and ElectionMargin are Quorum and Margin for the start of a
	// publisher, and for the consent to another committee.
	ElectionQuorum int `json:"election_quorum"`
	ElectionMargin int `json:"election_margin"`
	// ColumnCount is the number of columns that the live voters custody. A
	// certificate needs round.DataColumnCount.
	ColumnCount int `json:"column_count"`
}

// GetQuorumStatus counts the voters that have a record for which isLive is true.
func (c *Committee) GetQuorumStatus(directory *Directory, isLive func(*Record) bool) QuorumStatus {
	voters := c.ListVoters(directory)
	status := QuorumStatus{VoterCount: len(voters), Quorum: GetQuorum(len(voters))}
	var columns round.ColumnSet
	for _, id := range voters {
		if record := directory.GetRecord(id); record != nil && isLive(record) {
			status.LiveCount++
			columns = columns.Union(record.Columns)
		}
	}
	status.Margin, status.ColumnCount = status.LiveCount-status.Quorum, columns.Len()
	status.ElectionQuorum = GetElectionQuorum(len(voters))
	status.ElectionMargin = status.LiveCount - status.ElectionQuorum
	return status
}
