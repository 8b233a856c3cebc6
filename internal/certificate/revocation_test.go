package certificate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/certificate"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// The inputs of the second call are the same whether or not the key was ever rotated.
func TestOfflineVerifierWithoutTheUpdateRefusesARevokedKey(t *testing.T) {
	updated := must(file.SignUpdate(registryKey, network.Change{PublisherKey: identity.GetPublicKey(deriveKey("new publisher")), HasBase: true}))
	forged := certifyNewRound(signCommittee(registryKey)).Encode()
	_, err := certificate.Verify(updated, forged)
	require.ErrorIs(t, err, round.ErrRevokedKey)
	knownbug.ExpectFailure(t, "S18", func(t testing.TB) {
		_, err := certificate.Verify(file, forged)
		require.Error(t, err)
	})
}
