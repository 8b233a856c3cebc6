package membership

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestSectionsAreSignedAndInherited(t *testing.T) {
	key, parameters := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), round.Parameters{NetworkID: round.Hash{1}}
	publicKey, sections := identity.GetPublicKey(key), Sections{SectionRelease: []byte("release"), 200: []byte("unknown")}
	for _, memberCount := range []int{3, MaxUnpagedMemberCount + 1} {
		members := make([]Member, memberCount)
		for index := range members {
			members[index].NodeID = identity.NodeID{byte(index), byte(index >> 8)}
		}
		first, err := SignRegistry(key, parameters.NetworkID, 1, members)
		require.NoError(t, err)
		seats := first.GetCommittee().Seats
		second, err := SignRegistryWithSections(key, parameters.NetworkID, 2, members, seats, first, sections)
		require.NoError(t, err)
		third, err := SignSeatedRegistry(key, parameters.NetworkID, 3, members, ChooseSeats(key, first, members, nil), second)
		require.NoError(t, err)
		require.True(t, third.GetCommittee().IsList(), "a certificate cannot carry the sections of a default committee")
		require.Equal(t, seats, third.GetCommittee().Seats)

		for _, base := range []*Registry{nil, first, second} {
			update := third.EncodeUpdate(base)
			decoded, err := ApplyRegistryUpdate(parameters.NetworkID, publicKey, base, update)
			require.NoError(t, err)
			require.Equal(t, sections, decoded.GetSections())
			for _, forged := range [][]byte{
				bytes.Replace(update, []byte("release"), []byte("RELEASE"), 1), bytes.TrimPrefix(update, encodeSectionsPrefix(sections.Encode())), update[:10],
			} {
				_, err = ApplyRegistryUpdate(parameters.NetworkID, publicKey, base, forged)
				require.ErrorIs(t, err, ErrInvalidRegistry)
			}
		}
		if third.IsPaged() {
			sample := third.EncodeSample(SampleSeed{}, NewDirectory(nil))
			require.NotContains(t, string(sample), "release")
			_, err = VerifySample(parameters, publicKey, SampleSeed{}, sample)
			require.NoError(t, err)
		}
	}
}
