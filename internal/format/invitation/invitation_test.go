package invitation

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

var testID = ID{Batch{ExpiresAt: 2_000_000_000, Nonce: 7}, 3}

func createKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func createPublicKey(seed byte) ed25519.PublicKey { return identity.GetPublicKey(createKey(seed)) }

// createNetwork returns a file with the registry key createKey(1).
func createNetwork(t testing.TB, settings network.Settings) *network.File {
	file, err := network.New(round.Hash{1}, createPublicKey(2), createPublicKey(1), settings)
	require.NoError(t, err)
	file.Bootstrap = []network.BootstrapNode{
		{PublicKey: createPublicKey(3), Addresses: []string{"/ip4/192.0.2.1/udp/7594/quic-v1", "/ip6/2001:db8::1/udp/7594/quic-v1"}},
		{PublicKey: createPublicKey(4), Addresses: []string{"/dns/node.example/udp/1/quic-v1"}},
	}
	return file
}

func createCode(file *network.File) Code {
	return NewCode(createKey(1), file, testID, 256, file.Bootstrap)
}

func TestCodeSurvivesEmailButNoAlteration(t *testing.T) {
	code := createCode(createNetwork(t, network.Settings{}))
	text := code.Encode()
	for _, variant := range []string{text, strings.ToUpper(text), "> “" + text[:70] + "\r\n> " + text[70:] + "”.\n"} {
		parsed, err := ParseCode(variant)
		require.NoError(t, err)
		require.Equal(t, code, parsed)
	}
	for index := range len(text) - 1 { // The last character has unused bits.
		replacement := "a"
		if text[index] == 'a' {
			replacement = "b"
		}
		for _, damaged := range []string{text[:index], text[:index] + replacement + text[index+1:]} {
			_, err := ParseCode(damaged)
			require.Error(t, err, "index %d", index)
		}
	}
}

func TestCodeAuthenticatesTheNetworkFile(t *testing.T) {
	file := createNetwork(t, network.Settings{})
	updated, err := file.SignUpdate(createKey(1), network.Change{MaxRows: 7})
	require.NoError(t, err)
	rotated, err := updated.SignUpdate(createKey(1), network.Change{RegistryKey: createPublicKey(9)})
	require.NoError(t, err)
	otherPublisher := *file
	otherPublisher.PublisherKey = createPublicKey(9)

	code := createCode(updated)
	require.NoError(t, code.CheckNetwork(updated))
	require.ErrorContains(t, code.CheckNetwork(file), "expects at least 1")
	require.ErrorIs(t, code.CheckNetwork(rotated), ErrInvalid)
	require.ErrorContains(t, code.CheckNetwork(&otherPublisher), "does not match")
	require.ErrorContains(t, code.CheckNetwork(createNetwork(t, network.Settings{Scheme: "sha256"})), "does not match")
}

func TestObserverOfARequestCanChangeNothing(t *testing.T) {
	file := createNetwork(t, network.Settings{})
	code := createCode(file)
	request := code.SignRequest(createPublicKey(5))
	require.NoError(t, request.Verify(file))
	require.NotContains(t, string(request.Encode()), string(code.secret[:]))
	for index := range RequestBytes {
		encoded := request.Encode()
		encoded[index] ^= 1
		altered, err := DecodeRequest(encoded)
		if err == nil {
			err = altered.Verify(file)
		}
		require.ErrorIs(t, err, ErrInvalid, "byte %d", index)
	}
	withoutSecret := Code{NetworkID: file.NetworkID, Invitation: request.Invitation}
	require.ErrorIs(t, withoutSecret.SignRequest(createPublicKey(6)).Verify(file), ErrInvalid)

	presence := SignPresence(createKey(5), file.NetworkID, identity.NodeID{1})
	require.True(t, request.IsValidPresence(file.NetworkID, identity.NodeID{1}, presence))
	require.False(t, request.IsValidPresence(file.NetworkID, identity.NodeID{2}, presence))
}

func storeAndReadLedger(t *testing.T, encoded []byte) (*Ledger, error) {
	registry, err := membership.SignRegistryWithSections(createKey(1), round.Hash{1}, 1, []membership.Member{{}}, nil, nil,
		membership.Sections{membership.SectionUsedInvitations: encoded})
	require.NoError(t, err)
	return ReadLedger(registry)
}

func TestLedgerRefusesAUsedCodeAtAnyClock(t *testing.T) {
	ledger, err := ReadLedger(nil)
	require.NoError(t, err)
	early, later := testID.GetExpiry().Add(-time.Second), ID{Batch: Batch{ExpiresAt: testID.ExpiresAt + 1}, Index: MaxBatchCount - 1}
	require.NoError(t, ledger.CheckOpen(testID, early))
	require.ErrorIs(t, ledger.CheckOpen(testID, testID.GetExpiry()), ErrExpired)
	ledger.MarkUsed(testID)
	ledger.MarkUsed(later)
	ledger, err = storeAndReadLedger(t, ledger.Encode())
	require.NoError(t, err)
	require.ErrorIs(t, ledger.CheckOpen(testID, early), ErrUsed)
	require.NoError(t, ledger.CheckOpen(ID{testID.Batch, testID.Index + 1}, early))

	sizeBefore := len(ledger.Encode())
	ledger.Prune(testID.GetExpiry())
	require.Less(t, len(ledger.Encode()), sizeBefore)
	ledger, err = storeAndReadLedger(t, ledger.Encode())
	require.NoError(t, err)
	require.ErrorIs(t, ledger.CheckOpen(testID, early), ErrExpired, "the clock was set back after the pruning")
	require.ErrorIs(t, ledger.CheckOpen(later, early), ErrUsed)
	require.NoError(t, ledger.CheckOpen(ID{Batch: later.Batch}, early))

	_, err = storeAndReadLedger(t, slices.Clip(ledger.Encode()[:20]))
	require.ErrorContains(t, err, "truncated")
}

func FuzzParseCode(f *testing.F) {
	f.Add(createCode(createNetwork(f, network.Settings{})).Encode())
	f.Fuzz(func(t *testing.T, text string) {
		if code, err := ParseCode(text); err == nil {
			_, err = ParseCode(code.Encode())
			require.NoError(t, err)
		}
	})
}
