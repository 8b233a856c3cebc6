package seal_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
)

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

var (
	publisherKey, memberKey = newKey(1), newKey(2)

	parameters = round.Parameters{NetworkID: round.Hash{3}, PublisherKey: identity.GetPublicKey(publisherKey)}
	roundID    = round.ID{Number: 7, Hash: round.Hash{4}}
	columns    = round.NewColumnSet(0, 9, 64, 127)
	tagKey     = seal.DeriveMemberTagKey(parameters.NetworkID, memberKey, parameters.PublisherKey)
	request    = seal.Request{Nonce: 5, ChainHeight: 9, Rounds: []round.ID{roundID}}
)

// The vectors stand for stored seals, and must not change.
func TestVectors(t *testing.T) {
	attestation := seal.SignAttestation(memberKey, tagKey, parameters.NetworkID, roundID, columns)
	full := seal.Sign(parameters, publisherKey, roundID, false)
	reduced := seal.Sign(parameters, publisherKey, roundID, true)
	actual, err := json.Marshal(map[string]any{
		"network_id": parameters.NetworkID, "round": roundID.Number, "header_hash": roundID.Hash,
		"publisher_seed": hex.EncodeToString(publisherKey.Seed()), "member_seed": hex.EncodeToString(memberKey.Seed()),
		"configuration": 0, "nonce": request.Nonce, "chain_height": request.ChainHeight, "columns": columns.List(),
		"attestation":                  hex.EncodeToString(attestation[:]),
		"attestation_request":          hex.EncodeToString(request.Sign(parameters, publisherKey)),
		"seal":                         hex.EncodeToString(full[:]),
		"seal_with_reduced_durability": hex.EncodeToString(reduced[:]),
	})
	require.NoError(t, err)
	expected, err := os.ReadFile("testdata/vectors.json")
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual))
	require.Equal(t, roundID, full.GetRound())
	require.False(t, full.IsDurabilityReduced())
	require.True(t, reduced.IsDurabilityReduced())
	require.Equal(t, columns, (*seal.ShortAttestation)(attestation[:]).GetColumns())
}

func TestEveryByteIsSigned(t *testing.T) {
	requireSigned := func(encoded []byte, isValid func([]byte) bool) {
		require.True(t, isValid(encoded))
		for index := range encoded {
			changed := slices.Clone(encoded)
			changed[index] ^= 1
			require.False(t, isValid(changed), "byte %d of %d", index, len(encoded))
		}
	}
	signed := seal.Sign(parameters, publisherKey, roundID, false)
	requireSigned(signed[:], func(encoded []byte) bool { return (*seal.Seal)(encoded).Verify(parameters) == nil })
	attestation := seal.SignAttestation(memberKey, tagKey, parameters.NetworkID, roundID, columns)
	requireSigned(attestation[:], func(encoded []byte) bool {
		return (*seal.Attestation)(encoded).IsSignedBy(identity.GetPublicKey(memberKey), parameters.NetworkID, roundID)
	})
	requireSigned(attestation[:seal.ShortAttestationBytes], func(encoded []byte) bool {
		short := (*seal.ShortAttestation)(encoded)
		return short.HasValidTag(tagKey, roundID) && short.GetSignerPrefix() == binary.BigEndian.Uint64(new(attestation.GetSigner())[:])
	})
	requireSigned(request.Sign(parameters, publisherKey), func(encoded []byte) bool {
		return seal.VerifyRequest(parameters, encoded) == nil
	})
}

func TestAttestationIsBoundToItsRoundNetworkAndKeys(t *testing.T) {
	attestation, member := seal.SignAttestation(memberKey, tagKey, parameters.NetworkID, roundID, columns), identity.GetPublicKey(memberKey)
	short := (*seal.ShortAttestation)(attestation[:])
	require.True(t, short.HasValidTag(seal.DerivePublisherTagKey(parameters.NetworkID, member, publisherKey), roundID))
	require.False(t, attestation.IsSignedBy(member, round.Hash{9}, roundID))
	for _, other := range []round.ID{{Number: roundID.Number}, {Hash: roundID.Hash}} {
		require.False(t, attestation.IsSignedBy(member, parameters.NetworkID, other))
		require.False(t, short.HasValidTag(tagKey, other))
	}
	for _, other := range []*seal.TagKey{
		nil, seal.DerivePublisherTagKey(round.Hash{9}, member, publisherKey), seal.DerivePublisherTagKey(parameters.NetworkID, member, newKey(3)),
		seal.DeriveMemberTagKey(parameters.NetworkID, newKey(3), parameters.PublisherKey),
	} {
		require.False(t, short.HasValidTag(other, roundID))
	}
	require.Nil(t, seal.DerivePublisherTagKey(parameters.NetworkID, make([]byte, ed25519.PublicKeySize), publisherKey), "a point of order 4")
}

func TestTagIsTheStandardHMAC(t *testing.T) {
	hasher := hmac.New(sha256.New, tagKey[:])
	hasher.Write(slices.Concat(binary.BigEndian.AppendUint64(nil, roundID.Number), roundID.Hash[:], columns.Encode()))
	attestation := seal.SignAttestation(memberKey, tagKey, parameters.NetworkID, roundID, columns)
	require.Equal(t, hasher.Sum(nil)[:8], attestation[round.ColumnSetBytes:][:8])
}

func TestRevokedKeySealsOnlyItsOwnRounds(t *testing.T) {
	rotated := parameters
	rotated.PublisherKey = identity.GetPublicKey(memberKey)
	rotated.EarlierConfigurations = []round.Configuration{
		{NextVersion: 1, PublisherKey: parameters.PublisherKey, IsRevoked: true, LastHeader: &round.Header{ID: roundID}},
	}
	later := round.ID{Number: roundID.Number + 1}
	require.NoError(t, new(seal.Sign(parameters, publisherKey, roundID, false)).Verify(rotated))
	require.ErrorIs(t, new(seal.Sign(parameters, publisherKey, later, false)).Verify(rotated), round.ErrRevokedKey)
	require.ErrorIs(t, seal.VerifyRequest(rotated, request.Sign(parameters, publisherKey)), round.ErrRevokedKey)
	current := seal.Sign(rotated, memberKey, later, false)
	require.NoError(t, current.Verify(rotated))
	require.ErrorIs(t, current.Verify(parameters), round.ErrNewerConfiguration)
}

func FuzzDecodeRequest(f *testing.F) {
	f.Add(request.Sign(parameters, publisherKey))
	f.Add(seal.Request{}.Sign(parameters, publisherKey))
	f.Add(seal.Request{Rounds: make([]round.ID, seal.MaxRequestRounds+1)}.Sign(parameters, publisherKey))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if seal.VerifyRequest(parameters, encoded) != nil {
			return
		}
		decoded, err := seal.DecodeRequest(encoded)
		require.NoError(t, err)
		require.NotEmpty(t, decoded.Rounds)
		require.LessOrEqual(t, len(decoded.Rounds), seal.MaxRequestRounds)
		require.Equal(t, encoded, decoded.Sign(parameters, publisherKey))
	})
}
