package reader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// The publisher names its term without a lease, and the voters with the newer proof are out of reach.
func TestPublisherKeyAloneEndsNoList(t *testing.T) {
	runConfirmationTest(t, func(t *testing.T, n *confirmationNetwork) {
		second := n.ReleaseInTerm(n.first.ID, n.term)
		storeProof(n.signProof(n.first.ID, second.ID), n.voters...)
		setFaults(readertest.FaultSilent, n.voters...)
		n.publisher.HeldTerm.Store(&n.term)
		_, err := n.reader.ConfirmCheckpoint(t.Context())
		knownbug.ExpectFailure(t, "W707", func(t testing.TB) { require.Error(t, err) })
	})
}
