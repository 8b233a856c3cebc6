package membership

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// MaxMemberCount bounds a registry.
	MaxMemberCount = 100_000
	// MaxStake bounds a member's stake.
	MaxStake = math.MaxInt64
	// RegistryHeadBytes is the size of an encoded RegistryHead.
	RegistryHeadBytes = registryBodyBytes + ed25519.SignatureSize
	// MaxRegistryUpdateBytes bounds the result of Registry.EncodeUpdate.
	MaxRegistryUpdateBytes = 5 + MaxSectionsBytes + 1 + RegistryHeadBytes + 2*(2+MaxCommitteeBytes) + 2*MaxMemberCount*memberBytes

	registryFormat = 1
	// seatedRegistryFormat is the format of a registry with a committee list.
	seatedRegistryFormat = 2
	// pagedRegistryFormat also has a committee list, and a digest that a Sample can be checked against.
	pagedRegistryFormat = 4
	registryDomain      = "colonnade/registry/v1"
	registryBodyBytes   = 1 + 8 + sha256.Size
	memberBytes         = len(identity.NodeID{}) + 8
	// removedStake marks a removal in an update.
	removedStake = math.MaxUint64
)

// ErrInvalidRegistry is wrapped by every error about a registry's content or signature.
var ErrInvalidRegistry = errors.New("invalid registry")

// Member is one entry of the registry.
type Member struct {
	NodeID identity.NodeID `json:"node_id"`
	Stake  uint64          `json:"stake"`
	// MaxGroupCount is the highest custody count to which the registry consents, and at least
	// that of Stake. 0 means no limit, as in every registry of an earlier release.
	MaxGroupCount int `json:"max_group_count"`
}

// Registry is one signed version of the member list. It is immutable. A nil
// Registry is valid and has version 0 and no members.
type Registry struct {
	head    RegistryHead
	members []Member
	// committee is nil in a registry of format 1 that has too many members for the default.
	committee *Committee
	// firstCommittee is nil in a network that did not begin with an empty registry, or
	// began before registries carried it.
	firstCommittee *Committee
	// pageIndex is the result of encodePageIndex in a paged registry.
	pageIndex []byte
	// sections is nil without one, and always with the default committee.
	sections Sections
}

// SignRegistry returns the registry of members, which may be in any order.
// version counts from 1. Its committee is all of them, or if they are more than
// MaxCommitteeSize, those that SeatCommittee chooses without a directory.
func SignRegistry(key ed25519.PrivateKey, networkID round.Hash, version uint64, members []Member) (*Registry, error) {
	var seats []identity.NodeID
	if len(members) > MaxCommitteeSize {
		seats = SeatCommittee(key, members, nil)
	}
	return SignSeatedRegistry(key, networkID, version, members, seats, nil)
}

// SignSeatedRegistry is SignRegistry with seats as the committee list, or with
// the default committee if seats is empty. It keeps the list of previous, which
// may be nil, if that has the same seats and key, so that no term has to end. It also keeps the sections.
func SignSeatedRegistry(key ed25519.PrivateKey, networkID round.Hash, version uint64, members []Member, seats []identity.NodeID, previous *Registry) (*Registry, error) {
	return SignRegistryWithSections(key, networkID, version, members, seats, previous, previous.GetSections())
}

// SignRegistryWithSections is SignSeatedRegistry with other sections than those of previous. A registry
// with a section has a committee list, because the default committee is encoded as a whole registry.
func SignRegistryWithSections(
	key ed25519.PrivateKey, networkID round.Hash, version uint64, members []Member, seats []identity.NodeID, previous *Registry, sections Sections,
) (*Registry, error) {
	if version == 0 {
		return nil, fmt.Errorf("%w: its key has used up the versions, and must be rotated", ErrInvalidRegistry)
	}
	registry := &Registry{head: RegistryHead{Version: version, format: registryFormat}, members: slices.Clone(members)}
	slices.SortFunc(registry.members, func(a, b Member) int { return a.NodeID.Compare(b.NodeID) })
	if err := validateMembers(registry.members); err != nil {
		return nil, err
	}
	var err error
	if registry.sections, _, err = cutSections(encodeSectionsPrefix(sections.Encode())); err != nil {
		return nil, err
	}
	if registry.sections != nil && len(seats) == 0 {
		seats = SeatCommittee(key, members, nil)
	}
	if index := slices.IndexFunc(seats, func(id identity.NodeID) bool { return !registry.HasMember(id) }); index >= 0 {
		return nil, fmt.Errorf("%w: node %s has a seat but is not a member", ErrInvalidRegistry, seats[index])
	}
	if len(seats) > 0 || len(members) > MaxCommitteeSize || registry.sections != nil {
		committee, err := signCommitteeList(key, networkID, version, seats)
		if err != nil {
			return nil, err
		}
		if kept := previous.GetCommittee(); kept.IsList() && kept.HasSameSeats(committee) && kept.Verify(networkID, identity.GetPublicKey(key)) == nil {
			committee = kept
		}
		registry.head.format, registry.committee = seatedRegistryFormat, committee
	}
	if len(members) > MaxUnpagedMemberCount {
		registry.head.format, registry.pageIndex = pagedRegistryFormat, encodePageIndex(registry.members)
	}
	registry.head.Digest = registry.computeDigest()
	copy(registry.head.signature[:], ed25519.Sign(key, registry.head.getSignedMessage(networkID)))
	registry.seatDefaultCommittee()
	return registry, registry.inheritFirstCommittee(key, networkID, previous)
}

func validateMembers(members []Member) error {
	if len(members) > MaxMemberCount {
		return fmt.Errorf("%w: member count %d exceeds %d", ErrInvalidRegistry, len(members), MaxMemberCount)
	}
	for index, member := range members {
		if member.Stake > MaxStake {
			return fmt.Errorf("%w: stake %d of node %s exceeds %d", ErrInvalidRegistry, member.Stake, member.NodeID, uint64(MaxStake))
		}
		if member.MaxGroupCount != 0 && (member.Stake > MaxLimitedStake || custody.NewHistory(member.MaxGroupCount).Validate() != nil) {
			return fmt.Errorf("%w: node %s cannot have the limit %d with stake %d", ErrInvalidRegistry, member.NodeID, member.MaxGroupCount, member.Stake)
		}
		if index > 0 && members[index-1].NodeID.Compare(member.NodeID) >= 0 {
			return fmt.Errorf("%w: node %s is repeated or out of order", ErrInvalidRegistry, member.NodeID)
		}
	}
	return nil
}

func appendMembers(encoded []byte, members []Member) []byte {
	encoded = slices.Grow(encoded, len(members)*memberBytes)
	for _, member := range members {
		encoded = binary.BigEndian.AppendUint64(append(encoded, member.NodeID[:]...), member.encodeStake())
	}
	return encoded
}

func decodeMember(encoded []byte) Member {
	member := Member{NodeID: identity.NodeID(encoded)}
	member.decodeStake(binary.BigEndian.Uint64(encoded[memberBytes-8:]))
	return member
}

// GetHead returns the signed head.
func (r *Registry) GetHead() RegistryHead {
	if r == nil {
		return RegistryHead{}
	}
	return r.head
}

// ListMembers returns the members by ascending node ID. The caller must not modify them.
func (r *Registry) ListMembers() []Member {
	if r == nil {
		return nil
	}
	return r.members
}

// GetStake returns the stake of id, and whether id is a member.
func (r *Registry) GetStake(id identity.NodeID) (stake uint64, isMember bool) {
	member, isMember := r.GetMember(id)
	return member.Stake, isMember
}

// GetMember returns the entry of id, or the zero Member if id is none.
func (r *Registry) GetMember(id identity.NodeID) (_ Member, isMember bool) {
	index, isMember := r.findMember(id)
	if !isMember {
		return Member{}, false
	}
	return r.members[index], true
}

func (r *Registry) findMember(id identity.NodeID) (index int, isMember bool) {
	return slices.BinarySearchFunc(r.ListMembers(), id, func(member Member, id identity.NodeID) int { return member.NodeID.Compare(id) })
}

// registryCursor looks up node IDs in ascending order, in one pass over a registry.
type registryCursor struct{ remaining []Member }

func (r *Registry) newCursor() registryCursor { return registryCursor{r.ListMembers()} }

// getMember is Registry.GetMember. id must not be below that of an earlier call.
func (c *registryCursor) getMember(id identity.NodeID) (_ Member, isMember bool) {
	for ; len(c.remaining) > 0; c.remaining = c.remaining[1:] {
		if member := &c.remaining[0]; member.NodeID == id {
			return *member, true
		} else if member.NodeID.Compare(id) > 0 {
			break
		}
	}
	return Member{}, false
}

// HasMember reports whether id is a member.
func (r *Registry) HasMember(id identity.NodeID) bool {
	_, isMember := r.GetStake(id)
	return isMember
}

func (r *Registry) computeDigest() round.Hash {
	if r.IsPaged() {
		return bindSections(sha256.Sum256(append(r.encodeCommitteeList(), r.pageIndex...)), r.sections.getHash())
	}
	return bindSections(sha256.Sum256(appendMembers(r.encodeCommitteeList(), r.members)), r.sections.getHash())
}

func (r *Registry) validate() error {
	if r.computeDigest() != r.head.Digest {
		return fmt.Errorf("%w: members do not match the digest of version %d", ErrInvalidRegistry, r.head.Version)
	}
	return validateMembers(r.members)
}
