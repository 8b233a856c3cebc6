package certificate

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// versionWithoutIndex is the version of a document without IndexCells.
	versionWithoutIndex = 1
	// IndexCells has a whole index of the first format in versionWithIndex, and one record of a compact one in versionWithRecord.
	versionWithIndex  = 2
	versionWithRecord = 3
)

// ErrReferenceUnproven reports a document whose certificates are valid, but which lacks the index.
var ErrReferenceUnproven = errors.New("the document proves that its rounds were stored, but not the reference's SHA-256, " +
	"because an earlier version saved it without the round's index")

// Bundle is the JSON document that holds the certificate of one round, or those
// of all rounds of a reference. The original network file is enough to verify it.
type Bundle struct {
	Version int `json:"version"`
	// Round and HeaderHash are those of the first round.
	Round      round.Number    `json:"round"`
	HeaderHash round.Hash      `json:"header_hash"`
	Reference  round.Reference `json:"reference,omitzero"`
	// Updates are the network's configuration updates.
	Updates []byte         `json:"updates,omitempty"`
	Rounds  []BundledRound `json:"rounds"`
	// IndexCells are cells of the last round's index, each with its proof. They show that it
	// lists Reference under Namespace, in versionWithRecord as the entry with EntryNumber.
	IndexCells  [][]byte `json:"index_cells,omitempty"`
	EntryNumber int      `json:"entry_number,omitzero"`
	Namespace   string   `json:"namespace,omitempty"`
	// ConfigurationVersion is the newest that the verifier knew, with Updates. No document has it.
	ConfigurationVersion uint64 `json:"-"`
}

// BundledRound has a certificate, or only a header if the round lies between two
// rounds of the reference and holds none of its bytes.
type BundledRound struct {
	Round        round.Number `json:"round"`
	HeaderHash   round.Hash   `json:"header_hash"`
	ReceiptCount int          `json:"receipt_count,omitzero"`
	VoterCount   int          `json:"voter_count,omitzero"`
	ColumnCount  int          `json:"column_count,omitzero"`
	Certificate  []byte       `json:"certificate,omitempty"`
	Header       []byte       `json:"header,omitempty"`
	// ToleratedFalseReceiptCount is Certificate.CountToleratedFalseReceipts. The verifier derives it, so no document has it.
	ToleratedFalseReceiptCount int `json:"-"`
}

// AddHeader appends a round that needs no certificate.
func (b *Bundle) AddHeader(header *round.Header) {
	b.addRound(BundledRound{Round: header.Number, HeaderHash: header.Hash, Header: header.Encode()})
}

// AddCertificate appends a certified round.
func (b *Bundle) AddCertificate(c *Certificate) {
	b.addRound(BundledRound{
		Round: c.Header.Number, HeaderHash: c.Header.Hash, Certificate: c.Encode(),
		ReceiptCount: len(c.Receipts), VoterCount: c.CountVoters(), ColumnCount: c.GetColumns().Len(),
		ToleratedFalseReceiptCount: c.CountToleratedFalseReceipts(),
	})
}

func (b *Bundle) addRound(added BundledRound) {
	b.Rounds = append(b.Rounds, added)
	b.Version, b.Round, b.HeaderHash = max(b.Version, versionWithoutIndex), b.Rounds[0].Round, b.Rounds[0].HeaderHash
}

// VerifyBundle parses a bundle and checks every field of it. With a reference, each
// round that holds any of its bytes must have a certificate, and the last round's index
// must list it. If only the index is absent, it returns the bundle without the reference,
// and an error that wraps ErrReferenceUnproven.
func VerifyBundle(file *network.File, text []byte) (*Bundle, error) {
	codec, err := schemes.New(file.Scheme)
	if err != nil {
		return nil, err
	}
	return VerifyBundleWithCodec(file, codec, text)
}

// VerifyBundleWithCodec is VerifyBundle for a caller that has the network's codec.
func VerifyBundleWithCodec(file *network.File, codec commitment.Codec, text []byte) (*Bundle, error) {
	var claimed Bundle
	err := json.Unmarshal(text, &claimed)
	if err == nil {
		err = claimed.verifyText(file, codec, text)
	}
	if err == nil && claimed.Version == versionWithoutIndex && claimed.Reference != (round.Reference{}) {
		claimed.Reference = round.Reference{}
		return &claimed, fmt.Errorf("%w: %w", ErrInvalid, ErrReferenceUnproven)
	}
	if err == nil {
		return &claimed, nil
	}
	if !errors.Is(err, ErrInvalid) {
		err = fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil, err
}

// verifyText builds the bundle again from its signed parts, and compares the result with text.
func (b *Bundle) verifyText(file *network.File, codec commitment.Codec, text []byte) (err error) {
	if b.Version < versionWithoutIndex || b.Version > versionWithRecord || len(b.Rounds) == 0 {
		return fmt.Errorf("document has version %d and %d rounds, expected version %d to %d and at least one round",
			b.Version, len(b.Rounds), versionWithoutIndex, versionWithRecord)
	}
	file, err = file.ApplyUpdates(b.Updates)
	if err != nil {
		return err
	}
	expected := Bundle{Reference: b.Reference, Updates: b.Updates}
	headers := make([]*round.Header, len(b.Rounds))
	for index, bundled := range b.Rounds {
		if len(bundled.Certificate) == 0 {
			headers[index], err = file.VerifyHeader(bundled.Header)
			if err != nil {
				return err
			}
			expected.AddHeader(headers[index])
			continue
		}
		verified, err := Verify(file, bundled.Certificate)
		if err != nil {
			return err
		}
		headers[index] = verified.Header
		expected.AddCertificate(verified)
	}
	if err := b.checkCoverage(headers); err != nil {
		return err
	}
	switch last := headers[len(headers)-1]; b.Version {
	case versionWithIndex:
		err = expected.AddIndex(codec, last, b.IndexCells)
	case versionWithRecord:
		err = expected.AddRecord(codec, last, b.IndexCells, b.EntryNumber)
	}
	if err != nil {
		return err
	}
	expectedText, err := json.Marshal(expected)
	if err != nil || !reflect.DeepEqual(parseJSON(text), parseJSON(expectedText)) {
		return errors.New("a field of the document differs from the signed data")
	}
	// Equal values have the same tokens, except for those that a repeated key has overwritten.
	if countTokens(text) != countTokens(expectedText) {
		return errors.New("a field of the document is repeated")
	}
	b.Rounds, b.ConfigurationVersion = expected.Rounds, file.GetConfigurationVersion()
	return nil
}

// countTokens takes valid JSON.
func countTokens(text []byte) (count int) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	for _, err := decoder.Token(); err == nil; _, err = decoder.Token() {
		count++
	}
	return count
}

func parseJSON(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	_ = decoder.Decode(&value) // The caller passes valid JSON.
	return value
}

func (b *Bundle) checkCoverage(headers []*round.Header) error {
	if b.Reference == (round.Reference{}) {
		if len(b.Rounds) > 1 || len(b.Rounds[0].Certificate) == 0 {
			return errors.New("a document without a reference must hold exactly one certificate")
		}
		return nil
	}
	var position int64
	for index, header := range headers {
		if index == 0 && header.ID != b.Reference.Round || index > 0 && (!header.Continues(headers[index-1]) || position == b.Reference.Length) {
			return fmt.Errorf("header %s of round %d is not part of the reference", header.Hash, header.Number)
		}
		extent, err := b.Reference.Locate(header, position)
		if err != nil {
			return err
		}
		if (index == 0 || extent.Length > 0) && len(b.Rounds[index].Certificate) == 0 {
			return fmt.Errorf("round %d has no certificate", header.Number)
		}
		position += int64(extent.Length)
	}
	if position != b.Reference.Length {
		return fmt.Errorf("rounds hold %d bytes of the reference, expected %d", position, b.Reference.Length)
	}
	return nil
}
