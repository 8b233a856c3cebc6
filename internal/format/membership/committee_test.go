package membership

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
)

// generateMembers returns members and their unsigned records. The first is a publisher.
func generateMembers(count int) (members []Member, records []*Record) {
	for index := range count {
		publicKey := sha256.Sum256(fmt.Append(nil, index))
		record := NewRecord(publicKey[:], nil, 0, custody.NewHistory(custody.MinGroupCount))
		record.IsPublisher = index == 0
		members, records = append(members, Member{NodeID: record.NodeID}), append(records, record)
	}
	return members, records
}

func TestCommitteeSurvivesEncodingAndIsSigned(t *testing.T) {
	for memberCount, isList := range map[int]bool{1: false, MaxCommitteeSize: false, MaxCommitteeSize + 1: true} {
		members, _ := generateMembers(memberCount)
		signed, err := SignRegistry(authorityKey, parameters.NetworkID, 7, members)
		require.NoError(t, err)
		registry, err := ApplyRegistryUpdate(parameters.NetworkID, identity.GetPublicKey(authorityKey), nil, signed.EncodeUpdate(nil))
		require.NoError(t, err)
		committee, err := DecodeCommittee(registry.GetCommittee().Encode())
		require.NoError(t, err)
		require.Equal(t, signed.GetCommittee(), committee)
		require.Equal(t, isList, committee.IsList())
		require.Len(t, committee.Seats, min(memberCount, MaxCommitteeSize))
		require.NoError(t, committee.Verify(parameters.NetworkID, identity.GetPublicKey(authorityKey)))
		for index := 0; index < len(committee.Encode()); index += 1 + index/16 {
			changed := append([]byte(nil), committee.Encode()...)
			changed[index] ^= 1
			if decoded, err := DecodeCommittee(changed); err == nil {
				require.ErrorIs(t, decoded.Verify(parameters.NetworkID, identity.GetPublicKey(authorityKey)), ErrInvalidCommittee, index)
			}
		}
	}
}

func TestSeatingNeedsARecordAndDependsOnTheKey(t *testing.T) {
	members, records := generateMembers(600)
	directory := NewDirectory(records[:400])
	seats := SeatCommittee(authorityKey, members, directory)
	require.Len(t, seats, MaxCommitteeSize)
	for _, id := range seats {
		require.False(t, directory.GetRecord(id).IsPublisher)
	}
	otherSeed := sha256.Sum256(nil)
	require.NotElementsMatch(t, seats, SeatCommittee(ed25519.NewKeyFromSeed(otherSeed[:]), members, directory))
}

func TestEditKeepsTheCommitteeUnlessItsSeatsChange(t *testing.T) {
	members, records := generateMembers(300)
	var registry *Registry
	editRegistry := func(members []Member, directory *Directory) *Committee {
		var err error
		registry, err = SignSeatedRegistry(authorityKey, parameters.NetworkID, registry.GetHead().Version+1, members, ChooseSeats(authorityKey, registry, members, directory), registry)
		require.NoError(t, err)
		return registry.GetCommittee()
	}
	require.False(t, editRegistry(members[:20], nil).IsList())
	offline := editRegistry(members[:280], nil)
	require.Len(t, offline.Seats, 20, "members that cannot have started get no seat")
	require.Equal(t, offline, editRegistry(members, nil))
	require.Len(t, editRegistry(members, NewDirectory(records[:100])).Seats, 99)
}

func TestPublishersDoNotCountTowardTheQuorum(t *testing.T) {
	members, records := generateMembers(6)
	registry, err := SignRegistry(authorityKey, parameters.NetworkID, 1, members)
	require.NoError(t, err)
	status := registry.GetCommittee().GetQuorumStatus(NewDirectory(records[:5]), func(record *Record) bool { return record != records[1] })
	require.Equal(t, []int{5, 3, 3, 0}, []int{status.VoterCount, status.Quorum, status.LiveCount, status.Margin})
}
