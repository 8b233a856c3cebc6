package certificate_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func verifyBundle(bundle certificate.Bundle) error {
	_, err := certificate.VerifyBundle(file, must(json.MarshalIndent(bundle, "", " ")))
	return err
}

func getCodec() commitment.Codec { return must(schemes.New(file.Scheme)) }

// signWithIndex signs a round whose index lists reference and spans two rows, and returns the index's cells.
func signWithIndex(fields round.HeaderFields, reference round.Reference) (header *round.Header, cells [][]byte) {
	index := round.IndexEntry{Namespace: "rollup", Reference: reference}.AppendEncoding(nil)
	fields.DataBytes, fields.IndexBytes = round.RowPayloadBytes-10, len(index)
	rows := must(getCodec().EncodeRows(round.PackRows(append(make([]byte, fields.DataBytes), index...))))
	fields.Commitments = commitment.ListCommitments(rows)
	return must(fields.Sign(publisherKey)), [][]byte{rows[0].Cells[round.DataColumnCount-1], rows[1].Cells[0]}
}

func TestBundleMustCertifyEveryByteOfItsReference(t *testing.T) {
	committee := signCommittee(registryKey)
	fragment := round.Fragment{FirstRound: 1, Extent: round.Extent{Length: 600}, RemainingBytes: 600}
	first := must(newFields(committee, round.ID{}, fragment).Sign(publisherKey))
	between := must(newFields(committee, first.ID).Sign(publisherKey))
	fragment.RemainingBytes = 0
	reference := round.Reference{Round: first.ID, Length: 1200, Digest: round.Hash{1}}
	last, cells := signWithIndex(newFields(committee, between.ID, fragment), reference)
	newBundle := func() certificate.Bundle {
		bundle := certificate.Bundle{Reference: reference}
		bundle.AddCertificate(certify(committee, first))
		bundle.AddHeader(between)
		bundle.AddCertificate(certify(committee, last))
		require.NoError(t, bundle.AddIndex(getCodec(), last, slices.Clone(cells)))
		return bundle
	}
	require.NoError(t, verifyBundle(newBundle()))
	for expected, edit := range map[string]func(*certificate.Bundle){
		"hold 600 bytes":                func(b *certificate.Bundle) { b.Rounds = b.Rounds[:2] },
		"round 3 has no certificate":    func(b *certificate.Bundle) { b.Rounds = b.Rounds[:2]; b.AddHeader(last) },
		"round 3 is not part":           func(b *certificate.Bundle) { b.Rounds = slices.Delete(b.Rounds, 1, 2) },
		"round 1 is not part":           func(b *certificate.Bundle) { b.Reference.Round.Hash[0]++ },
		"contradicts":                   func(b *certificate.Bundle) { b.Reference.Length++ },
		"never published":               func(b *certificate.Bundle) { b.Reference.Digest[0]++ },
		"does not match the commitment": func(b *certificate.Bundle) { slices.Reverse(b.IndexCells) },
		"has 1 cells, expected 2":       func(b *certificate.Bundle) { b.IndexCells = b.IndexCells[:1] },
		"a field of the document":       func(b *certificate.Bundle) { b.Namespace = "other" },
		"not the reference's SHA-256":   func(b *certificate.Bundle) { b.Version, b.IndexCells, b.Namespace = 1, nil, "" },
		"differs from the signed":       func(b *certificate.Bundle) { b.Rounds[0].ReceiptCount++ },
		"exactly one certificate":       func(b *certificate.Bundle) { *b = certificate.Bundle{}; b.AddHeader(first) },
		"at least one round":            func(b *certificate.Bundle) { b.Rounds = nil },
	} {
		bundle := newBundle()
		edit(&bundle)
		require.ErrorContains(t, verifyBundle(bundle), expected)
	}
}

func TestBundleKeepsOnlyTheCellsThatProveItsEntry(t *testing.T) {
	committee := signCommittee(registryKey)
	entries := make([]round.IndexEntry, 3500)
	for index := range entries {
		entries[index] = round.IndexEntry{Namespace: []string{"a", "b"}[index/2000], Reference: round.Reference{Round: round.ID{Number: 1}, Offset: index, Length: 1}}
	}
	fields, index := newFields(committee, round.ID{}), round.EncodeIndex(1, entries, 0)
	fields.DataBytes, fields.IndexBytes = 2*round.CellPayloadBytes-3, len(index) // The directory spans two cells.
	rows := must(getCodec().EncodeRows(round.PackRows(append(make([]byte, fields.DataBytes), index...))))
	fields.Commitments = commitment.ListCommitments(rows)
	header := must(fields.Sign(publisherKey))
	var cells [][]byte
	for _, cell := range certificate.ListIndexCells(header) {
		cells = append(cells, rows[cell.Rows.First].Cells[cell.Column])
	}
	certified := certify(committee, header)
	newBundle := func(entryNumber int) certificate.Bundle {
		bundle := certificate.Bundle{Reference: round.Reference{Round: header.ID, Offset: entryNumber, Length: 1}}
		bundle.AddCertificate(certified)
		require.NoError(t, bundle.AddIndex(getCodec(), header, cells))
		return bundle
	}
	for entryNumber, cellCount := range map[int]int{0: 2, 47: 2, 48: 3, 96: 4, 3499: 3} {
		bundle := newBundle(entryNumber)
		require.Len(t, bundle.IndexCells, cellCount, "entry %d", entryNumber)
		require.Equal(t, entries[entryNumber].Namespace, bundle.Namespace)
		require.NoError(t, verifyBundle(bundle))
	}
	for _, test := range []struct {
		expected string
		edit     func(*certificate.Bundle)
	}{
		{"never published", func(b *certificate.Bundle) { b.Reference.Digest[0]++ }},
		{"never published", func(b *certificate.Bundle) { b.EntryNumber++ }},
		{"has 3500 entries", func(b *certificate.Bundle) { b.EntryNumber = 3500 }},
		{"has 3500 entries", func(b *certificate.Bundle) { b.EntryNumber = -1 }},
		{"does not match the commitment", func(b *certificate.Bundle) { b.IndexCells[2] = cells[3] }},
		{"has 2 cells, expected 3", func(b *certificate.Bundle) { b.IndexCells = b.IndexCells[:2] }},
		{"not of version 2", func(b *certificate.Bundle) { b.IndexCells = [][]byte{{1}} }},
		{"a field of the document", func(b *certificate.Bundle) { b.Namespace = "b" }},
		{"has 3 cells", func(b *certificate.Bundle) { b.Version = 2 }},
	} {
		bundle := newBundle(1000)
		test.edit(&bundle)
		require.ErrorContains(t, verifyBundle(bundle), test.expected)
	}
}

func TestBundleVerifiesWithTheOriginalNetworkFileAfterBothKeysChange(t *testing.T) {
	newPublisherKey, newRegistryKey := deriveKey("new publisher"), deriveKey("new registry")
	old := certifyNewRound(signCommittee(registryKey))
	updated := must(file.SignUpdate(registryKey, network.Change{
		PublisherKey: identity.GetPublicKey(newPublisherKey), RegistryKey: identity.GetPublicKey(newRegistryKey), HasBase: true, BaseHeader: old.Header.Encode(),
	}))
	committee := signCommittee(newRegistryKey)
	fields := newFields(committee, old.Header.ID)
	fields.Term.Configuration = 1
	for _, c := range []*certificate.Certificate{old, certify(committee, must(fields.Sign(newPublisherKey)))} {
		bundle := certificate.Bundle{Updates: updated.EncodeUpdates()}
		bundle.AddCertificate(c)
		require.NoError(t, verifyBundle(bundle))
	}
}

func TestBundleWithARepeatedKeyIsRefused(t *testing.T) {
	var bundle certificate.Bundle
	bundle.AddCertificate(certifyNewRound(signCommittee(registryKey)))
	text := string(must(json.Marshal(bundle)))
	for _, edit := range [][2]string{{`{`, `{"round":99,`}, {`[{`, `[{"r\u006fund":99,`}} {
		_, err := certificate.VerifyBundle(file, []byte(strings.Replace(text, edit[0], edit[1], 1)))
		require.ErrorContains(t, err, "repeated")
	}
}
