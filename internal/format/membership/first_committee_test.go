package membership_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

var seatingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func decodeRegistry(encoded []byte) (*membership.Registry, error) {
	return membership.ApplyRegistryUpdate(round.Hash{}, identity.GetPublicKey(seatingKey), nil, encoded)
}

// signVersions signs one registry for each member count, and returns the last as a node receives it.
func signVersions(t testing.TB, memberCounts ...int) (registry *membership.Registry) {
	for _, memberCount := range memberCounts {
		members := make([]membership.Member, memberCount)
		for index := range members {
			members[index].NodeID = identity.NodeID{byte(index)}
		}
		signed, err := membership.SignSeatedRegistry(seatingKey, round.Hash{}, registry.GetHead().Version+1,
			members, nil, registry)
		require.NoError(t, err)
		registry, err = decodeRegistry(signed.EncodeUpdate(nil))
		require.NoError(t, err)
	}
	return registry
}

func TestLaterRegistriesCarryTheFirstCommittee(t *testing.T) {
	for _, memberCounts := range [][]int{{3}, {0, 3}, {0, 3, 9, 5}, {0, 1, 3, 9}} {
		first := signVersions(t, memberCounts...).GetFirstCommittee()
		require.True(t, first.IsFirst(), memberCounts)
		require.Len(t, first.Seats, 3, memberCounts)
	}
}

func TestNewRegistryKeySignsTheFirstCommitteeAgain(t *testing.T) {
	key := ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), 1))
	for _, memberCounts := range [][]int{{3}, {0, 3, 9}} {
		previous := signVersions(t, memberCounts...)
		signed, err := membership.SignSeatedRegistry(key, round.Hash{}, 9, previous.ListMembers(), nil, previous)
		require.NoError(t, err)
		received, err := membership.ApplyRegistryUpdate(round.Hash{}, identity.GetPublicKey(key), nil, signed.EncodeUpdate(nil))
		require.NoError(t, err)
		require.True(t, received.GetFirstCommittee().IsFirst(), memberCounts)
		require.Equal(t, previous.GetFirstCommittee().Seats, received.GetFirstCommittee().Seats)
	}
}

func TestRegistryOfAnOlderNetworkKeepsItsEncoding(t *testing.T) {
	registry := signVersions(t, 3, 9)
	require.Nil(t, registry.GetFirstCommittee())
	require.Equal(t, registry.GetHead().Encode(), registry.EncodeUpdate(nil)[:membership.RegistryHeadBytes])
}

func FuzzFirstCommittee(f *testing.F) {
	genuine := signVersions(f, 0, 3, 4)
	altered := genuine.EncodeUpdate(nil)
	altered[20] ^= 1
	f.Add(genuine.EncodeUpdate(nil))
	f.Add(altered)
	f.Add(altered[:2])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if registry, err := decodeRegistry(encoded); err == nil && registry.GetFirstCommittee() != nil {
			require.Equal(t, genuine.GetFirstCommittee().Seats, registry.GetFirstCommittee().Seats)
		}
	})
}
