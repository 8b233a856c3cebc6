package certificate_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func FuzzVerifyBundle(f *testing.F) {
	var signed certificate.Bundle
	signed.AddCertificate(certifyNewRound(signCommittee(registryKey)))
	f.Add(must(json.Marshal(signed)))
	f.Fuzz(func(t *testing.T, text []byte) {
		if verified, err := certificate.VerifyBundle(file, text); err == nil {
			require.Equal(t, signed.Rounds, verified.Rounds)
		} else {
			require.ErrorIs(t, err, certificate.ErrInvalid)
		}
	})
}

func FuzzVerifyBundleWithIndex(f *testing.F) {
	committee := signCommittee(registryKey)
	signed := certificate.Bundle{Reference: round.Reference{Round: round.ID{Number: 1}, Length: 10, Digest: round.Hash{1}}}
	header, cells := signWithIndex(newFields(committee, round.ID{}), signed.Reference)
	signed.Reference.Round = header.ID
	signed.AddCertificate(certify(committee, header))
	require.NoError(f, signed.AddIndex(getCodec(), header, cells))
	f.Add(must(json.Marshal(signed)))
	f.Fuzz(func(t *testing.T, text []byte) {
		if verified, err := certificate.VerifyBundle(file, text); err == nil && verified.Reference != (round.Reference{}) {
			require.Equal(t, signed, *verified)
		}
	})
}
