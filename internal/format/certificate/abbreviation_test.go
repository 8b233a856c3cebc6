package certificate_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// abbreviateCertificate returns a certificate whose receipts have explicit columns, a
// custody that the signer has raised since, and its advertised one.
func abbreviateCertificate(committee *membership.Committee) (encoded, abbreviation []byte, records []*membership.Record) {
	for index := range 6 {
		records = append(records, signRecord(index, nil))
	}
	c := certifyNewRound(committee)
	c.Receipts[1] = certificate.SignReceipt(getNodeKey(2), c.Header, custody.GetColumns(records[2].NodeID, custody.MinGroupCount))
	c.Receipts[2] = certificate.SignReceipt(getNodeKey(3), c.Header, round.AllColumns())
	encoded = c.Encode()
	return encoded, certificate.Abbreviate(encoded, committee, len(c.Receipts), certificate.ReceiptBytes), records
}

func TestAbbreviationExpandsToTheSameBytes(t *testing.T) {
	for _, committee := range []*membership.Committee{signCommittee(registryKey), signCommittee(registryKey, 1, 2, 3, 4)} {
		encoded, abbreviation, records := abbreviateCertificate(committee)
		require.Less(t, len(abbreviation), len(encoded)-len(committee.Encode()))
		expanded, err := certificate.Expand(abbreviation, membership.NewDirectory(records), committee)
		require.NoError(t, err)
		require.Equal(t, encoded, expanded)
	}
}

func TestAbbreviationNeedsItsCommitteeAndItsSignersRecords(t *testing.T) {
	committee := signCommittee(registryKey)
	_, abbreviation, records := abbreviateCertificate(committee)
	_, err := certificate.Expand(abbreviation, membership.NewDirectory(records), signCommittee(registryKey, 1, 2, 3, 4))
	require.ErrorIs(t, err, certificate.ErrNotExpandable)
	_, err = certificate.Expand(abbreviation, membership.NewDirectory(records[:3]), committee)
	require.ErrorIs(t, err, certificate.ErrNotExpandable)
}

func TestAlteredAbbreviationGivesNoValidCertificate(t *testing.T) {
	committee := signCommittee(registryKey, 1, 2, 3, 4)
	_, abbreviation, records := abbreviateCertificate(committee)
	directory := membership.NewDirectory(records)
	for index := range abbreviation {
		altered := slices.Clone(abbreviation)
		altered[index] ^= 0x81
		for _, input := range [][]byte{altered, abbreviation[:index]} {
			expanded, err := certificate.Expand(input, directory, committee)
			if err == nil {
				_, err = certificate.Verify(file, expanded)
			}
			require.Error(t, err, "byte %d", index)
		}
	}
}

// A proof with many gaps is larger than any certificate.
func TestAbbreviationOfALargeProofExpands(t *testing.T) {
	committee := signCommittee(registryKey)
	encoded := slices.Concat(make([]byte, certificate.MaxBytes), committee.Encode())
	expanded, err := certificate.Expand(certificate.Abbreviate(encoded, committee, 0, certificate.ReceiptBytes), membership.NewDirectory(nil), committee)
	require.NoError(t, err)
	require.Equal(t, encoded, expanded)
}
