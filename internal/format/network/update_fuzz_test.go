package network

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// FuzzSignedChange reaches the checks that follow an update's signature.
func FuzzSignedChange(f *testing.F) {
	publisherKey, registryKey, newKey := deriveKey(1), deriveKey(2), identity.GetPublicKey(deriveKey(3))
	original, err := New(round.Hash{1}, identity.GetPublicKey(publisherKey), identity.GetPublicKey(registryKey), Settings{})
	require.NoError(f, err)
	for _, change := range []Change{
		{MaxRows: 3, Interval: time.Second, NewestRound: 9},
		{PublisherKey: newKey, HasBase: true},
		{RegistryKey: newKey, AddedBootstrap: []BootstrapNode{{PublicKey: newKey, Addresses: []string{"/ip4/127.0.0.1/udp/1/quic-v1"}}}},
	} {
		body, err := json.Marshal(change)
		require.NoError(f, err)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var change Change
		if json.Unmarshal(body, &change) != nil {
			return
		}
		if updated, err := original.SignUpdate(registryKey, change); err == nil {
			require.Positive(t, updated.Interval)
			require.Positive(t, updated.RetentionRounds)
			require.True(t, updated.MaxRows > 0 && updated.MaxRows <= round.RowCountLimit)
			require.Zero(t, original.GetConfigurationVersion())
		}
	})
}
