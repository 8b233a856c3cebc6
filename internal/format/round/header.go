package round

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	headerVersion1 = 1
	headerVersion2 = 2
	// headerPrefixBytes is the size of the fields that both versions begin with.
	headerPrefixBytes = 1 + 32 + 8 + 32 + 8 + 2 + 1
	// headerExtensionBytes is the size of the fields that version 2 adds.
	headerExtensionBytes = TermBytes + 4 + 4 + 8 + 1
	signatureDomain      = "colonnade/header/v1"
)

// ErrInvalidHeader reports a header that no honest peer sends.
var ErrInvalidHeader = errors.New("invalid header")

// Header is a round's signed header. It is immutable once constructed.
//
// The encoding, with big-endian integers, is: version (1 byte), network ID
// (32), number (8), parent hash (32), release time in Unix nanoseconds (8), row
// count (2), commitment size (1), in version 2 the term (88), DataBytes (4),
// IndexBytes (4), CertifiedAncestors (8), the fragment count (1) and the
// fragments (28 each), then the commitments and an Ed25519 signature (64). Hash is
// the SHA-256 of everything before the signature. In both versions the signed
// message is "colonnade/header/v1" followed by Hash.
type Header struct {
	ID
	NetworkID  Hash
	ParentHash Hash
	ReleasedAt time.Time
	// Term is zero in a version 1 header.
	Term Term
	// The payload is DataBytes of submissions, IndexBytes of namespace index, and
	// padding. In a version 1 header the data is the whole payload.
	DataBytes, IndexBytes int
	// CertifiedAncestors is a bitmap: see VouchesFor.
	CertifiedAncestors uint64
	Fragments          []Fragment
	// Commitments has one entry per row.
	Commitments [][]byte
	Signature   []byte

	encoded []byte
}

// RowCount returns the number of rows in the round.
func (h *Header) RowCount() int { return len(h.Commitments) }

// Encode returns the header's encoding. The caller must not modify it.
func (h *Header) Encode() []byte { return h.encoded }

// GetParentID returns the ID of the round before h: the zero ID for round 1.
func (h *Header) GetParentID() ID { return ID{Number: h.Number - 1, Hash: h.ParentHash} }

// IsNewerThan reports whether h has a higher term than other, or the same term
// and a higher number. Either may be nil, which is older than every header.
func (h *Header) IsNewerThan(other *Header) bool {
	if h == nil || other == nil {
		return h != nil
	}
	return cmp.Or(h.Term.Compare(other.Term), cmp.Compare(h.Number, other.Number)) > 0
}

// Continues reports whether the data of h continues that of previous. A
// submission never spans two terms.
func (h *Header) Continues(previous *Header) bool {
	return h.GetParentID() == previous.ID && h.Term == previous.Term
}

// VouchesFor reports whether the publisher held the certificate of the ancestor
// with this number when it signed h. Bit 0 of CertifiedAncestors is the parent's.
func (h *Header) VouchesFor(number Number) bool {
	return number < h.Number && h.CertifiedAncestors>>(h.Number-1-number)&1 == 1
}

// HeaderFields are the contents of a header that is yet to be signed.
type HeaderFields struct {
	NetworkID Hash
	// Parent is the zero ID for round 1.
	Parent                ID
	ReleasedAt            time.Time
	Term                  Term
	DataBytes, IndexBytes int
	CertifiedAncestors    uint64
	Fragments             []Fragment
	// Commitments must all have the same size.
	Commitments [][]byte
}

// Sign returns the version 2 header with these fields.
func (f HeaderFields) Sign(key ed25519.PrivateKey) (*Header, error) {
	return f.signVersion(key, headerVersion2)
}

// SignHeader returns the version 1 header of the round that follows parent.
func SignHeader(key ed25519.PrivateKey, networkID Hash, parent ID, releasedAt time.Time, commitments [][]byte) (*Header, error) {
	return HeaderFields{NetworkID: networkID, Parent: parent, ReleasedAt: releasedAt, Commitments: commitments}.signVersion(key, headerVersion1)
}

func (f HeaderFields) signVersion(key ed25519.PrivateKey, version byte) (*Header, error) {
	commitmentBytes := 0
	if len(f.Commitments) > 0 {
		commitmentBytes = len(f.Commitments[0])
	}
	encoded := append([]byte{version}, f.NetworkID[:]...)
	encoded = binary.BigEndian.AppendUint64(encoded, f.Parent.Number+1)
	encoded = append(encoded, f.Parent.Hash[:]...)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(f.ReleasedAt.UnixNano()))
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(f.Commitments)))
	encoded = append(encoded, byte(commitmentBytes))
	if version == headerVersion2 {
		encoded = append(encoded, f.Term.Encode()...)
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(f.DataBytes))
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(f.IndexBytes))
		encoded = append(binary.BigEndian.AppendUint64(encoded, f.CertifiedAncestors), byte(len(f.Fragments)))
		for _, fragment := range f.Fragments {
			encoded = fragment.appendEncoding(encoded)
		}
	}
	encoded = append(encoded, slices.Concat(f.Commitments...)...)
	return DecodeHeader(append(encoded, ed25519.Sign(key, getSignedMessage(sha256.Sum256(encoded)))...))
}

// DecodeHeader parses encoded, which it retains, and does not check the
// signature. Input from a peer goes through Parameters.VerifyHeader instead.
func DecodeHeader(encoded []byte) (*Header, error) {
	if len(encoded) < headerPrefixBytes+ed25519.SignatureSize || encoded[0] != headerVersion1 && encoded[0] != headerVersion2 {
		return nil, fmt.Errorf("%w: %d bytes are not a header of version %d or %d", ErrInvalidHeader, len(encoded), headerVersion1, headerVersion2)
	}
	body := encoded[:len(encoded)-ed25519.SignatureSize]
	commitmentOffset := headerPrefixBytes
	if body[0] == headerVersion2 {
		commitmentOffset += headerExtensionBytes
		if len(body) >= commitmentOffset {
			commitmentOffset += int(body[commitmentOffset-1]) * fragmentBytes
		}
	}
	rowCount, commitmentBytes := int(binary.BigEndian.Uint16(body[81:])), int(body[83])
	if len(body) != commitmentOffset+rowCount*commitmentBytes || (rowCount == 0) != (commitmentBytes == 0) {
		return nil, fmt.Errorf("%w: %d bytes do not hold %d commitments of %d bytes", ErrInvalidHeader, len(encoded), rowCount, commitmentBytes)
	}
	header := &Header{
		ID:         ID{Number: binary.BigEndian.Uint64(body[33:]), Hash: sha256.Sum256(body)},
		NetworkID:  Hash(body[1:33]),
		ParentHash: Hash(body[41:73]),
		ReleasedAt: time.Unix(0, int64(binary.BigEndian.Uint64(body[73:]))).UTC(),
		DataBytes:  rowCount * RowPayloadBytes,
		Signature:  encoded[len(body):],
		encoded:    encoded,
	}
	if header.Number == 0 {
		return nil, fmt.Errorf("%w: round number is 0", ErrInvalidHeader)
	}
	if extension := body[headerPrefixBytes:commitmentOffset]; len(extension) > 0 {
		dataBytes, indexBytes := binary.BigEndian.Uint32(extension[TermBytes:]), binary.BigEndian.Uint32(extension[TermBytes+4:])
		if int64(dataBytes)+int64(indexBytes) > int64(rowCount)*RowPayloadBytes {
			return nil, fmt.Errorf("%w: %d data bytes and %d index bytes do not fit %d rows", ErrInvalidHeader, dataBytes, indexBytes, rowCount)
		}
		header.Term, header.DataBytes, header.IndexBytes = DecodeTerm(extension[:TermBytes]), int(dataBytes), int(indexBytes)
		header.CertifiedAncestors = binary.BigEndian.Uint64(extension[TermBytes+8:])
		fragments, err := decodeFragments(extension[headerExtensionBytes:], header.DataBytes)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidHeader, err)
		}
		header.Fragments = fragments
	}
	if rowCount > 0 {
		header.Commitments = slices.Collect(slices.Chunk(body[commitmentOffset:], commitmentBytes))
	}
	return header, nil
}

func getSignedMessage(hash Hash) []byte { return append([]byte(signatureDomain), hash[:]...) }

// SelectNewest returns the header with the highest term and number, or nil.
func SelectNewest(headers []*Header) (newest *Header) {
	for _, header := range headers {
		if header.IsNewerThan(newest) {
			newest = header
		}
	}
	return newest
}
