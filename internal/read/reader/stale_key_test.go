package reader_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// The rotation revokes round 2, and the only node that the client reaches lacks the rotation. A gateway makes only this call.
func TestClientThatReachesOnlyAStaleNodeAcceptsNoRoundOfARevokedKey(t *testing.T) {
	runInVirtualTime(t, 4, func(t *testing.T, n *virtualNetwork) {
		base := n.commitEntry(round.ID{}, time.Now())
		forged := n.commitEntry(base.ID, time.Now())
		n.StoreCertificate(forged)
		for _, mock := range n.Mocks {
			for hash, encoded := range mock.Certificates.Range {
				n.Mocks[0].Certificates.Store(hash, encoded)
			}
		}
		n.rotateKey(base, 1)
		for _, mock := range n.Mocks[1:] {
			mock.Stop()
		}
		r := n.openReader(1)
		_, err := r.ReadCheckedBundle(t.Context(), round.Reference{Round: forged.ID, Length: 1, Digest: sha256.Sum256([]byte{0})})
		require.False(t, r.GetConfigurationCheck().IsConfirmed)
		knownbug.ExpectFailure(t, "S18", func(t testing.TB) { require.Error(t, err, "the client returned the certificate of a revoked round") })
	})
}
