package certificate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/certificate"
	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// certifyWithheldRound returns a certificate that lists no publisher. A quorum has signed
// for 63 columns, and the node at signerIndex for all.
func certifyWithheldRound(signerIndex int) []byte {
	c := certifyNewRound(signCommittee(registryKey))
	c.Publishers, c.Receipts[2] = nil, certificate.SignReceipt(getNodeKey(3), c.Header, round.NewColumnSet(1))
	c.Receipts = append(c.Receipts, certificate.SignReceipt(getNodeKey(signerIndex), c.Header, round.AllColumns()))
	return c.Encode()
}

func TestPublisherThatOmitsItsRecordCannotSignAReceipt(t *testing.T) {
	_, err := certificate.Verify(file, certifyWithheldRound(0))
	require.ErrorContains(t, err, "the term's publisher")
}

// Only its record, which the certificate omits, shows that node 5 is a standby.
func TestStandbyThatOmitsItsRecordCannotSignAReceipt(t *testing.T) {
	_, err := certificate.Verify(file, certifyWithheldRound(5))
	knownbug.ExpectFailure(t, "S12", func(t testing.TB) { require.ErrorIs(t, err, certificate.ErrInvalid) })
}
