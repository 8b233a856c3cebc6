package network

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func deriveKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

var firstPublisherKey, firstRegistryKey, nextKey = deriveKey(1), deriveKey(2), deriveKey(3)

// newUpdatedFile returns a file without updates, and a copy with changes.
func newUpdatedFile(t testing.TB, changes ...Change) (original, updated *File) {
	t.Helper()
	original, err := New(round.Hash{1}, identity.GetPublicKey(firstPublisherKey), identity.GetPublicKey(firstRegistryKey), Settings{MaxRows: 2})
	require.NoError(t, err)
	updated = original
	for _, change := range changes {
		updated, err = updated.SignUpdate(firstRegistryKey, change)
		require.NoError(t, err)
	}
	return original, updated
}

func encodeHeader(t testing.TB, key ed25519.PrivateKey, configuration uint64, number round.Number, rowCount int) []byte {
	t.Helper()
	header, err := round.HeaderFields{
		NetworkID: round.Hash{1}, Parent: round.ID{Number: number - 1}, Term: round.Term{Configuration: configuration, Counter: 1},
		Commitments: slices.Repeat([][]byte{{1}}, rowCount),
	}.Sign(key)
	require.NoError(t, err)
	return header.Encode()
}

func TestHeaderIsVerifiedByItsOwnConfiguration(t *testing.T) {
	base := encodeHeader(t, firstPublisherKey, 1, 10, 4)
	original, updated := newUpdatedFile(t, Change{MaxRows: 4}, Change{PublisherKey: identity.GetPublicKey(nextKey), HasBase: true, BaseHeader: base, MaxRows: 1})
	received, err := original.ApplyUpdates(updated.EncodeUpdates())
	require.NoError(t, err)
	for name, test := range map[string]struct {
		encoded  []byte
		expected error
	}{
		"old round above the current max_blobs": {encodeHeader(t, firstPublisherKey, 0, 3, 2), nil},
		"old round above its own max_blobs":     {encodeHeader(t, firstPublisherKey, 0, 3, 3), round.ErrInvalidHeader},
		"base":                                  {base, nil},
		"second header at the base's number":    {encodeHeader(t, firstPublisherKey, 1, 10, 0), round.ErrRevokedKey},
		"old key after the base":                {encodeHeader(t, firstPublisherKey, 1, 11, 0), round.ErrRevokedKey},
		"old key in its first configuration":    {encodeHeader(t, firstPublisherKey, 0, 11, 0), round.ErrRevokedKey},
		"old key in the new configuration":      {encodeHeader(t, firstPublisherKey, 2, 11, 0), round.ErrInvalidHeader},
		"new key":                               {encodeHeader(t, nextKey, 2, 11, 1), nil},
		"unknown configuration":                 {encodeHeader(t, nextKey, 3, 12, 1), round.ErrNewerConfiguration},
		"unknown header version":                {[]byte{9}, round.ErrUnverifiable},
	} {
		_, err := received.VerifyHeader(test.encoded)
		require.ErrorIs(t, err, test.expected, name)
	}
	require.Zero(t, original.GetConfigurationVersion())
	require.Equal(t, original.GetDigest(), received.GetDigest())
}

func TestBaseBeforeAnEarlierRotationRevokesTheRoundsOfItsKey(t *testing.T) {
	encodeRound := func(number round.Number) []byte { return encodeHeader(t, firstPublisherKey, 0, number, 0) }
	for lastNumber, secondBase := range map[round.Number][]byte{6: encodeRound(6), 12: encodeHeader(t, nextKey, 1, 20, 0)} {
		_, updated := newUpdatedFile(t,
			Change{PublisherKey: identity.GetPublicKey(nextKey), HasBase: true, BaseHeader: encodeRound(12)},
			Change{PublisherKey: identity.GetPublicKey(deriveKey(4)), HasBase: true, BaseHeader: secondBase})
		_, err := updated.VerifyHeader(encodeRound(lastNumber))
		require.NoError(t, err)
		_, err = updated.VerifyHeader(encodeRound(lastNumber + 1))
		require.ErrorIs(t, err, round.ErrRevokedKey)
	}
}

func TestOnlyTheCurrentRegistryKeySignsTheNextUpdate(t *testing.T) {
	original, rotated := newUpdatedFile(t, Change{RegistryKey: identity.GetPublicKey(nextKey)})
	_, err := rotated.SignUpdate(firstRegistryKey, Change{MaxRows: 3})
	require.ErrorIs(t, err, ErrInvalidUpdate)
	next, err := rotated.SignUpdate(nextKey, Change{MaxRows: 3})
	require.NoError(t, err)
	require.Equal(t, original.RegistryKey, next.GetRegistryKey(0))
	require.Equal(t, next.RegistryKey, next.GetRegistryKey(1))

	_, err = original.ApplyUpdates(next.ListUpdatesAfter(1)[0])
	require.ErrorIs(t, err, ErrConflictingUpdate, "a gap")
	_, fork := newUpdatedFile(t, Change{MaxRows: 5}, Change{MaxRows: 6})
	for version := range uint64(2) {
		_, err = rotated.ApplyUpdates(fork.ListUpdatesAfter(version)[0])
		require.ErrorIs(t, err, ErrConflictingUpdate)
	}
}

func TestInvalidChangeIsRefused(t *testing.T) {
	original, _ := newUpdatedFile(t)
	for expected, change := range map[string]Change{
		"max_blobs is 257":      {MaxRows: 257},
		"round_interval is 1ms": {Interval: time.Millisecond},
		"needs a base header":   {PublisherKey: identity.GetPublicKey(nextKey)},
		"expected a new key":    {RegistryKey: original.PublisherKey},
		"key has 1 bytes":       {RegistryKey: []byte{1}},
		"not a multiaddress":    {AddedBootstrap: []BootstrapNode{{PublicKey: original.PublisherKey, Addresses: []string{"x"}}}},
		"not the publisher's":   {HasBase: true, BaseHeader: encodeHeader(t, nextKey, 0, 1, 0)},
	} {
		_, err := original.SignUpdate(firstRegistryKey, change)
		require.ErrorContains(t, err, expected)
	}
}

func TestWindowKeepsItsDurationAcrossIntervals(t *testing.T) {
	_, slower := newUpdatedFile(t, Change{NewestRound: 200_000, Interval: 2 * DefaultInterval})
	require.Equal(t, DefaultRetention, slower.GetRetention())
	for laterCount, expected := range map[uint64]uint64{0: 129_600, 32_400: 97_200, 64_799: 64_801, 64_800: 64_800, 129_600: 64_800} {
		require.Equal(t, expected, slower.GetWindowRounds(200_000+laterCount), "after %d rounds", laterCount)
	}
	require.EqualValues(t, 129_600, slower.GetMaxWindowRounds(200_000+129_599))
	require.EqualValues(t, 64_800, slower.GetMaxWindowRounds(200_000+129_600))
	_, reverted := newUpdatedFile(t, Change{NewestRound: 200_000, Interval: DefaultInterval / 12}, Change{NewestRound: 200_012, Interval: DefaultInterval})
	require.EqualValues(t, 129_611, reverted.GetWindowRounds(200_100), "12 short rounds take the time of one")
	_, faster := newUpdatedFile(t, Change{NewestRound: 200_000, Interval: DefaultInterval / 2})
	require.EqualValues(t, 259_200, faster.GetWindowRounds(200_000))
}

func TestLoadAppliesTheUpdatesAndSaveKeepsTheOriginalParameters(t *testing.T) {
	original, updated := newUpdatedFile(t, Change{MaxRows: 9})
	updated.Path = filepath.Join(t.TempDir(), FileName)
	require.NoError(t, errors.Join(updated.Save(), updated.SaveUpdates()))
	loaded, err := Load(updated.Path)
	require.NoError(t, err)
	require.Equal(t, 9, loaded.MaxRows)
	require.NoError(t, loaded.CheckBinding(original.EncodeBinding()))
}

// FuzzApplyUpdates checks that only the signed updates change a file.
func FuzzApplyUpdates(f *testing.F) {
	original, updated := newUpdatedFile(f, Change{MaxRows: 3}, Change{Interval: time.Second})
	for index := range updated.EncodeUpdates() {
		damaged := updated.EncodeUpdates()
		damaged[index] ^= 1
		f.Add(damaged)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if applied, err := original.ApplyUpdates(encoded); err == nil {
			require.True(t, bytes.HasPrefix(updated.EncodeUpdates(), applied.EncodeUpdates()))
		}
	})
}
