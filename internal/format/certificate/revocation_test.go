package certificate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestCertificateOfARevokedKeyIsRefused(t *testing.T) {
	updated := must(file.SignUpdate(registryKey, network.Change{PublisherKey: identity.GetPublicKey(deriveKey("new publisher")), HasBase: true}))
	forged := certifyNewRound(signCommittee(registryKey)).Encode()
	_, err := certificate.Verify(updated, forged)
	require.ErrorIs(t, err, round.ErrRevokedKey)
}
