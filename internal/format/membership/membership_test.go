package membership

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

var (
	memberKey    = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	authorityKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, 32))
	parameters   = round.Parameters{NetworkID: round.Hash{7}, PublisherKey: identity.GetPublicKey(authorityKey)}
)

func newTestRecord(history custody.History) *Record {
	return NewRecord(identity.GetPublicKey(memberKey), []string{"/ip4/127.0.0.1/udp/1/quic-v1"}, 25e6, history)
}

func signTestRecord(t testing.TB, record *Record, publisherKey ed25519.PrivateKey) *Record {
	signed, err := record.Sign(parameters.NetworkID, memberKey, publisherKey)
	require.NoError(t, err)
	return signed
}

func TestRecordSignaturesCoverEveryByte(t *testing.T) {
	unsigned := newTestRecord(custody.NewHistory(32).Lower(50, 8))
	record := signTestRecord(t, unsigned, authorityKey)
	require.NoError(t, record.Verify(parameters))
	require.True(t, record.IsPublisher)
	require.Equal(t, unsigned.Addresses, record.Addresses)
	require.Equal(t, 32, record.GetColumns(49).Len())
	require.Equal(t, 8, record.GetColumns(50).Len())
	for index := range record.Encode() {
		damaged := bytes.Clone(record.Encode())
		damaged[index] ^= 1
		decoded, err := DecodeRecord(damaged)
		if err == nil {
			err = decoded.Verify(parameters)
		}
		if index == 0 {
			require.ErrorIs(t, err, round.ErrUnverifiable, "a later version")
		} else {
			require.ErrorIs(t, err, ErrInvalidRecord, "byte %d", index)
		}
		_, err = DecodeRecord(record.Encode()[:index])
		require.ErrorIs(t, err, ErrInvalidRecord, "length %d", index)
	}
	require.Error(t, record.Verify(round.Parameters{PublisherKey: parameters.PublisherKey}), "another network")
	require.Error(t, signTestRecord(t, unsigned, memberKey).Verify(parameters), "a member posing as the publisher")
}

func TestGroupCountOutOfRangeIsRejected(t *testing.T) {
	const groupCountOffset = 1 + 1 + 32 + 8 + 8 + 1 + 8
	for _, groupCount := range []byte{0, 7, 129, 255} {
		encoded := bytes.Clone(signTestRecord(t, newTestRecord(custody.NewHistory(8)), nil).Encode())
		encoded[groupCountOffset] = groupCount
		_, err := DecodeRecord(encoded)
		require.ErrorContains(t, err, "group count")
	}
}

func TestLowerAdvertisementNeverSupersedes(t *testing.T) {
	high, low, fallen := newTestRecord(custody.NewHistory(32)), newTestRecord(custody.NewHistory(8)), newTestRecord(custody.NewHistory(32).Lower(9, 8))
	low.Sequence, fallen.Sequence = 100, 2
	require.False(t, low.Supersedes(high))
	require.True(t, fallen.Supersedes(high))
	require.False(t, high.Supersedes(high))
}

func TestSnapshotDetectsDamage(t *testing.T) {
	records := []*Record{signTestRecord(t, newTestRecord(custody.NewHistory(8)), nil)}
	encoded := EncodeSnapshot(parameters.NetworkID, records)
	decoded, err := DecodeSnapshot(parameters.NetworkID, encoded)
	require.NoError(t, err)
	require.Equal(t, records, decoded)
	_, err = DecodeSnapshot(round.Hash{}, encoded)
	require.ErrorContains(t, err, "network ID")
	encoded[len(encoded)-10] ^= 1
	_, err = DecodeSnapshot(parameters.NetworkID, encoded)
	require.ErrorContains(t, err, "checksum")
}

func signRandomRegistry(t testing.TB, random *rand.Rand, version uint64) *Registry {
	var members []Member
	for _, index := range random.Perm(20)[:random.IntN(20)] {
		members = append(members, Member{NodeID: identity.NodeID{byte(index)}, Stake: random.Uint64N(3)})
	}
	registry, err := SignRegistry(authorityKey, parameters.NetworkID, version, members)
	require.NoError(t, err)
	return registry
}

func applyUpdate(base *Registry, update []byte) (*Registry, error) {
	return ApplyRegistryUpdate(parameters.NetworkID, parameters.PublisherKey, base, update)
}

func TestRegistryUpdatesReproduceTheRegistry(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var base *Registry
	for version := range uint64(200) {
		next := signRandomRegistry(t, random, version+1)
		applied, err := applyUpdate(base, next.EncodeUpdate(base))
		require.NoError(t, err)
		require.True(t, slices.Equal(next.ListMembers(), applied.ListMembers()))
		require.True(t, applied.GetHead().Supersedes(base.GetHead()))
		base = applied
	}
}

func TestRegistrySignatureCoversEveryByte(t *testing.T) {
	update := signRandomRegistry(t, rand.New(rand.NewPCG(1, 1)), 1).EncodeUpdate(nil)
	for index := range update {
		damaged := bytes.Clone(update)
		damaged[index] ^= 1
		_, err := applyUpdate(nil, damaged)
		require.ErrorIs(t, err, ErrInvalidRegistry, "byte %d", index)
	}
	_, err := ApplyRegistryUpdate(round.Hash{}, parameters.PublisherKey, nil, update)
	require.ErrorIs(t, err, ErrInvalidRegistry)
}

func TestRepeatedMemberIsNotSigned(t *testing.T) {
	_, err := SignRegistry(authorityKey, parameters.NetworkID, 1, []Member{{Stake: 1}, {Stake: 2}})
	require.ErrorContains(t, err, "repeated")
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(signTestRecord(f, newTestRecord(custody.NewHistory(32).Lower(50, 8)), authorityKey).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if record, err := DecodeRecord(encoded); err == nil {
			require.NoError(t, record.Custody.Validate())
			if record.Verify(parameters) == nil {
				require.Equal(t, identity.GetNodeID(memberKey), record.NodeID)
			}
		}
	})
}

func FuzzDecodeSnapshot(f *testing.F) {
	f.Add(signTestRecord(f, newTestRecord(custody.NewHistory(8)), nil).Encode())
	f.Fuzz(func(t *testing.T, content []byte) {
		// Wrapping the input passes the checksum, so that the parser is reached.
		for _, encoded := range [][]byte{content, EncodeSnapshot(parameters.NetworkID, []*Record{{encoded: content}})} {
			if records, err := DecodeSnapshot(parameters.NetworkID, encoded); err == nil {
				require.Equal(t, encoded, EncodeSnapshot(parameters.NetworkID, records))
			}
		}
	})
}

func FuzzApplyRegistryUpdate(f *testing.F) {
	random := rand.New(rand.NewPCG(2, 2))
	base, next := signRandomRegistry(f, random, 1), signRandomRegistry(f, random, 2)
	f.Add(next.EncodeUpdate(base))
	f.Fuzz(func(t *testing.T, update []byte) {
		if applied, err := applyUpdate(base, update); err == nil {
			require.Equal(t, next.ListMembers(), applied.ListMembers())
		}
	})
}

// BenchmarkLoadRecord compares reading a stored record with also verifying it.
func BenchmarkLoadRecord(b *testing.B) {
	record := signTestRecord(b, newTestRecord(custody.NewHistory(8)), nil)
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			_, _ = DecodeRecord(record.Encode())
		}
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			_ = record.Verify(parameters)
		}
	})
}

func TestTypicalRatesReplaceTheClaimsOfAFlaggedRecord(t *testing.T) {
	unsigned := newTestRecord(custody.NewHistory(8))
	unsigned.HasTypicalRates = true
	flagged := signTestRecord(t, unsigned, nil)
	require.NoError(t, flagged.Verify(parameters))
	require.Equal(t, []byte{3, 2}, flagged.Encode()[:2], "version and flags")
	records := []*Record{flagged}
	require.EqualValues(t, 25e6, NewDirectory(records).GetUplink(flagged))
	for index, rate := range []int64{1e6, 3e6, 900e6} {
		key := identity.GetPublicKey(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(10 + index)}, 32)))
		records = append(records, NewRecord(key, nil, rate, custody.NewHistory(8)))
	}
	directory := NewDirectory(records)
	require.EqualValues(t, 3e6, directory.GetUplink(flagged))
	require.EqualValues(t, 3e6, directory.GetDownlink(flagged))
	require.EqualValues(t, 1e6, directory.GetUplink(records[1]))
}
