package certificate_test

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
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

func TestStandbyThatOmitsItsRecordCannotSignAReceipt(t *testing.T) {
	_, err := certificate.Verify(file, certifyWithheldRound(5))
	knownbug.ExpectFailure(t, "S12", func(t testing.TB) { require.Error(t, err) })
}

// Only its record, which the certificate omits, shows that node 5 is a standby. Its receipt has the bytes of an honest voter's.
func TestCertificateThatRestsOnOneReceiptToleratesNoFalseOne(t *testing.T) {
	verified, err := certificate.Verify(file, certifyWithheldRound(5))
	require.NoError(t, err)
	require.Zero(t, verified.CountToleratedFalseReceipts())
}

func TestNoSetOfToleratedReceiptsHidesAnUnrecoverableRound(t *testing.T) {
	header, random := certifyNewRound(signCommittee(registryKey)).Header, rand.New(rand.NewPCG(1, 2))
	highestCount := 0
	for range 50 {
		var c certificate.Certificate
		for range 7 {
			columns := round.NewColumnSet(random.Perm(round.ColumnCount)[:8+random.IntN(121)]...)
			c.Receipts = append(c.Receipts, certificate.SignReceipt(getNodeKey(1), header, columns))
		}
		toleratedCount := c.CountToleratedFalseReceipts()
		highestCount = max(highestCount, toleratedCount)
		for falseMask := range uint(1) << len(c.Receipts) {
			var stored round.ColumnSet
			for index := range c.Receipts {
				if falseMask>>index&1 == 0 {
					stored = stored.Union(c.Receipts[index].GetColumns())
				}
			}
			if bits.OnesCount(falseMask) <= toleratedCount {
				require.GreaterOrEqual(t, stored.Len(), round.DataColumnCount)
			}
		}
	}
	require.GreaterOrEqual(t, highestCount, 3)
}
