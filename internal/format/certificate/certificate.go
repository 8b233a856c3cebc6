package certificate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// MaxBytes bounds an encoded certificate.
	MaxBytes = 96 << 10

	formatVersion = 1
)

var (
	// ErrInvalid is wrapped by every error about the encoding or content of a
	// certificate. Such an error may also wrap round.ErrUnverifiable.
	ErrInvalid = errors.New("invalid certificate")
	// ErrNotCertified reports that a round has no certificate at present.
	ErrNotCertified = errors.New("round is not certified")
)

// Certificate proves that a quorum of the committee stored a round.
//
// The encoding, with big-endian integers, is: version (1 byte), the header and
// the committee, each after its length (2), the number of publishers (1), each
// record after its length (2), the number of receipts (1), and the receipts.
type Certificate struct {
	Header    *round.Header
	Committee *membership.Committee
	// Publishers proves which seats are those of publishers, and so do not count.
	Publishers []*membership.Record
	Receipts   []Receipt
}

// Encode returns the certificate's encoding.
func (c *Certificate) Encode() []byte {
	var builder cryptobyte.Builder
	builder.AddUint8(formatVersion)
	addItem(&builder, c.Header.Encode())
	builder.AddValue(c.getElectorate())
	builder.AddUint8(uint8(len(c.Receipts)))
	for index := range c.Receipts {
		builder.AddBytes(c.Receipts[index][:])
	}
	return builder.BytesOrPanic()
}

// CountVoters returns the number of seats that count toward the quorum.
func (c *Certificate) CountVoters() int { return c.getElectorate().CountVoters() }

func (c *Certificate) getElectorate() Electorate { return Electorate{c.Committee, c.Publishers} }

// GetColumns returns the columns that the receipts cover.
func (c *Certificate) GetColumns() (columns round.ColumnSet) {
	for index := range c.Receipts {
		columns = columns.Union(c.Receipts[index].GetColumns())
	}
	return columns
}

// CountToleratedFalseReceipts returns how many receipts may be false, whichever they are, while the others still
// cover enough columns for recovery. It is a lower bound: each false receipt takes at most one signer from each column.
func (c *Certificate) CountToleratedFalseReceipts() int {
	signerCounts := make([]int, round.ColumnCount)
	for index := range c.Receipts {
		for column := range c.Receipts[index].GetColumns().All() {
			signerCounts[column]++
		}
	}
	slices.Sort(signerCounts)
	return max(0, signerCounts[round.ColumnCount-round.DataColumnCount]-1)
}

// Verify parses encoded, which it retains, and checks all signatures, the quorum
// and the coverage.
func Verify(file *network.File, encoded []byte) (*Certificate, error) {
	c, err := decodeSignedParts(file, encoded)
	if err == nil {
		err = c.checkReceipts()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return c, nil
}

// decodeSignedParts parses a certificate, and checks every signature but those of the receipts.
func decodeSignedParts(file *network.File, encoded []byte) (c *Certificate, err error) {
	input := cryptobyte.String(encoded)
	errTruncated := fmt.Errorf("%d bytes are not a whole certificate of version %d", len(encoded), formatVersion)
	var version, count uint8
	var header cryptobyte.String
	switch {
	case input.ReadUint8(&version) && version > formatVersion:
		return nil, fmt.Errorf("version %d %w", version, round.ErrUnverifiable)
	case version == 0 || len(encoded) > MaxBytes || !input.ReadUint16LengthPrefixed(&header):
		return nil, errTruncated
	}
	c = &Certificate{}
	c.Header, err = file.VerifyHeader(header)
	if err != nil {
		return nil, err
	}
	electorate, err := ReadElectorate(file, c.Header.Term, c.Header.Number, &input)
	if err != nil {
		return nil, err
	}
	c.Committee, c.Publishers = electorate.Committee, electorate.Publishers
	if !input.ReadUint8(&count) || len(input) != int(count)*ReceiptBytes {
		return nil, errTruncated
	}
	for ; len(input) > 0; input = input[ReceiptBytes:] {
		c.Receipts = append(c.Receipts, Receipt(input))
	}
	return c, nil
}

// VerifyCommittee parses the committee that term names, and checks its signature
// with the registry key of term's configuration.
func VerifyCommittee(file *network.File, term round.Term, encoded []byte) (*membership.Committee, error) {
	committee, err := membership.DecodeCommittee(encoded)
	if err != nil {
		return nil, err
	}
	if committee.Hash != term.Committee {
		return nil, fmt.Errorf("committee has hash %s, but term %s names %s", committee.Hash, term, term.Committee)
	}
	if err := committee.Verify(file.NetworkID, file.GetRegistryKey(term.Configuration)); err != nil {
		return nil, file.ClassifySignatureError(term.Configuration, err)
	}
	return committee, nil
}

func (c *Certificate) checkReceipts() error {
	if count := c.GetColumns().Len(); count < round.DataColumnCount {
		return fmt.Errorf("receipts of round %d cover %d columns, expected at least %d", c.Header.Number, count, round.DataColumnCount)
	}
	var signers []identity.NodeID
	for index := range c.Receipts {
		receipt := &c.Receipts[index]
		signers = append(signers, receipt.GetSigner())
		if !receipt.IsValidFor(c.Header) {
			return fmt.Errorf("node %s did not sign its receipt for round %d", receipt.GetSigner(), c.Header.Number)
		}
	}
	return cmp.Or(c.getElectorate().CheckQuorum(signers, "receipts"), RejectPublisher(c.Header.Term, signers))
}

// RejectPublisher returns an error if signers include the publisher of term, which
// can leave its own record out of an Electorate.
func RejectPublisher(term round.Term, signers []identity.NodeID) error {
	if publisher := identity.NodeID(term.Publisher); slices.Contains(signers, publisher) {
		return fmt.Errorf("node %s signed as a voter, but is the term's publisher", publisher)
	}
	return nil
}
