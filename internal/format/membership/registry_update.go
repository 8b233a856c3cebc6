package membership

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// EncodeUpdate returns any sections and first committee, the head, the committee list as in the
// digest, and the members that differ from base in ascending order. A removed member
// has the stake 2^64-1. With a nil base the update is the whole registry,
// which is also the format of a registry file.
func (r *Registry) EncodeUpdate(base *Registry) []byte {
	encoded := slices.Concat(encodeSectionsPrefix(r.sections.Encode()), r.encodeFirstCommittee(), r.head.Encode(), r.encodeCommitteeList())
	if base == nil {
		return appendMembers(encoded, r.members)
	}
	var changes []Member
	baseCursor, cursor := base.newCursor(), r.newCursor()
	for _, member := range r.members {
		if old, isMember := baseCursor.getMember(member.NodeID); !isMember || old != member {
			changes = append(changes, member)
		}
	}
	for _, member := range base.members {
		if _, isMember := cursor.getMember(member.NodeID); !isMember {
			changes = append(changes, Member{NodeID: member.NodeID, Stake: removedStake})
		}
	}
	slices.SortFunc(changes, func(a, b Member) int { return a.NodeID.Compare(b.NodeID) })
	return appendMembers(encoded, changes)
}

// ApplyRegistryUpdate is the inverse of EncodeUpdate. It verifies the result
// against the head's digest and signature.
func ApplyRegistryUpdate(networkID round.Hash, registryKey ed25519.PublicKey, base *Registry, update []byte) (*Registry, error) {
	sections, update, err := cutSections(update)
	if err != nil {
		return nil, err
	}
	firstCommittee, update, err := cutFirstCommittee(networkID, registryKey, update)
	if err != nil {
		return nil, err
	}
	if len(update) < RegistryHeadBytes || len(update) > MaxRegistryUpdateBytes {
		return nil, fmt.Errorf("%w: update has %d bytes, expected %d to %d", ErrInvalidRegistry, len(update), RegistryHeadBytes, MaxRegistryUpdateBytes)
	}
	head, err := DecodeRegistryHead(update[:RegistryHeadBytes])
	if err == nil {
		err = head.Verify(networkID, registryKey)
	}
	if err != nil {
		return nil, err
	}
	changes, list := cryptobyte.String(update[RegistryHeadBytes:]), cryptobyte.String(nil)
	if head.format != registryFormat && !changes.ReadUint16LengthPrefixed(&list) || len(changes)%memberBytes != 0 {
		return nil, fmt.Errorf("%w: %d bytes are not a head and whole members", ErrInvalidRegistry, len(update))
	}
	var members []Member
	remaining := base.ListMembers()
	for encoded := range slices.Chunk([]byte(changes), memberBytes) {
		change := decodeMember(encoded)
		for ; len(remaining) > 0 && remaining[0].NodeID.Compare(change.NodeID) <= 0; remaining = remaining[1:] {
			if remaining[0].NodeID != change.NodeID {
				members = append(members, remaining[0])
			}
		}
		if change.Stake != removedStake {
			members = append(members, change)
		}
	}
	registry := &Registry{head: head, members: slices.Concat(members, remaining), firstCommittee: firstCommittee, sections: sections}
	if registry.IsPaged() {
		registry.pageIndex = encodePageIndex(registry.members)
	}
	if head.format != registryFormat {
		registry.committee, err = decodeCommitteeList(list)
		if err == nil {
			err = registry.committee.Verify(networkID, registryKey)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidRegistry, err)
		}
	}
	if err := registry.validate(); err != nil {
		return nil, err
	}
	registry.seatDefaultCommittee()
	return registry, nil
}
