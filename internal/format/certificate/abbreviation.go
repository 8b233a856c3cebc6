package certificate

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// An abbreviation is the encoding of a certificate or of a checkpoint's proof without what members know: the
// committee, and the signers' public keys and columns. That leaves two fifths. The omitted parts follow from the
// committee's hash and the seats, and from no record's version, so an expansion is exact or fails.
//
// It consists of: the committee's hash (32 bytes), the bytes before the committee and those between it and the
// signatures, each after its big-endian length (3), and the signers. A signer is its seat index (1), a count (1),
// and its signature (64). The count is that of its custody columns, 0 for a vote, or explicitColumns before a column set.
const explicitColumns = 255

// ErrNotExpandable reports that a node lacks the committee or a record of an abbreviation. It proves nothing about the sender.
var ErrNotExpandable = errors.New("abbreviation names an unknown committee or signer")

var errMalformedAbbreviation = fmt.Errorf("%w: malformed abbreviation", ErrInvalid)

// Abbreviate returns the abbreviation of encoded, which contains committee and ends with the
// receipts or votes of signerCount of its seats. Each of those has signerBytes.
func Abbreviate(encoded []byte, committee *membership.Committee, signerCount, signerBytes int) []byte {
	signersOffset := len(encoded) - signerCount*signerBytes
	before, between, _ := bytes.Cut(encoded[:signersOffset], committee.Encode())
	var builder cryptobyte.Builder
	builder.AddBytes(committee.Hash[:])
	for _, part := range [][]byte{before, between} {
		builder.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(part) })
	}
	for signer := range slices.Chunk(encoded[signersOffset:], signerBytes) {
		id, signatureOffset := identity.DeriveNodeID(signer[:ed25519.PublicKeySize]), signerBytes-ed25519.SignatureSize
		builder.AddUint8(uint8(slices.Index(committee.Seats, id)))
		builder.AddBytes(abbreviateColumns(id, signer[ed25519.PublicKeySize:signatureOffset]))
		builder.AddBytes(signer[signatureOffset:])
	}
	return builder.BytesOrPanic()
}

func abbreviateColumns(id identity.NodeID, encoded []byte) []byte {
	if len(encoded) == 0 {
		return []byte{0}
	}
	if columns := round.DecodeColumnSet(encoded); columns.Len() >= custody.MinGroupCount && columns == custody.GetColumns(id, columns.Len()) {
		return []byte{byte(columns.Len())}
	}
	return append([]byte{explicitColumns}, encoded...)
}

// Expand returns the unverified encoding of which abbreviation was made, if it names committee,
// which may be nil. An error wraps ErrNotExpandable or ErrInvalid.
func Expand(abbreviation []byte, directory *membership.Directory, committee *membership.Committee) ([]byte, error) {
	input := cryptobyte.String(abbreviation)
	var hash round.Hash
	var before, between cryptobyte.String
	if !input.CopyBytes(hash[:]) || !input.ReadUint24LengthPrefixed(&before) || !input.ReadUint24LengthPrefixed(&between) {
		return nil, errMalformedAbbreviation
	}
	if committee == nil || committee.Hash != hash {
		return nil, ErrNotExpandable
	}
	seats, encoded := committee.Seats, slices.Concat(before, committee.Encode(), between)
	for signerCount := 0; !input.Empty(); signerCount++ {
		var seatIndex, count uint8
		var columns, signature []byte
		if signerCount == len(seats) || !input.ReadUint8(&seatIndex) || int(seatIndex) >= len(seats) || !input.ReadUint8(&count) ||
			count == explicitColumns && !input.ReadBytes(&columns, round.ColumnSetBytes) || !input.ReadBytes(&signature, ed25519.SignatureSize) {
			return nil, errMalformedAbbreviation
		}
		record := directory.GetRecord(seats[seatIndex])
		switch {
		case record == nil:
			return nil, ErrNotExpandable
		case count == 0 || count == explicitColumns:
		case count < custody.MinGroupCount || count > round.ColumnCount:
			return nil, errMalformedAbbreviation
		case int(count) == record.Columns.Len():
			columns = record.Columns.Encode()
		default:
			columns = custody.GetColumns(record.NodeID, int(count)).Encode()
		}
		encoded = append(append(append(encoded, record.PublicKey...), columns...), signature...)
	}
	return encoded, nil
}
