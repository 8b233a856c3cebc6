package round

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"strings"
)

const (
	// ReferenceBytes is the size of an encoded Reference.
	ReferenceBytes = referenceBodyBytes + crc32.Size

	referenceVersion   = 1
	referenceBodyBytes = 1 + 8 + 32 + 4 + 8 + 32
)

// ErrMalformedReference is wrapped by every error of DecodeReference and ParseReference.
var ErrMalformedReference = errors.New("malformed reference")

// Reference names published bytes. They start at Offset in the payload of Round
// and may continue in later rounds of the same term (see Locate): in the headers'
// fragments or, under version 1 headers, at offset 0 of each following round.
//
// The encoding, with big-endian integers, is: version (1 byte), round number
// (8), header hash (32), offset (4), length (8), digest (32), and the CRC-32 of
// those bytes (4), which tells a mistyped reference from an unknown one. The
// text form is 0x followed by the encoding in hex.
type Reference struct {
	// Round is the first round that holds the bytes.
	Round  ID
	Offset int
	Length int64
	// Digest is the SHA-256 of the bytes.
	Digest Hash
}

// Encode returns the reference's ReferenceBytes bytes.
func (r Reference) Encode() []byte {
	encoded := append(make([]byte, 0, ReferenceBytes), referenceVersion)
	encoded = binary.BigEndian.AppendUint64(encoded, r.Round.Number)
	encoded = append(encoded, r.Round.Hash[:]...)
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(r.Offset))
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(r.Length))
	encoded = append(encoded, r.Digest[:]...)
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// DecodeReference is the inverse of Encode.
func DecodeReference(encoded []byte) (Reference, error) {
	if len(encoded) != ReferenceBytes {
		return Reference{}, fmt.Errorf("%w: %d bytes, expected %d", ErrMalformedReference, len(encoded), ReferenceBytes)
	}
	body := encoded[:referenceBodyBytes]
	number, offset, length := binary.BigEndian.Uint64(body[1:]), binary.BigEndian.Uint32(body[41:]), binary.BigEndian.Uint64(body[45:])
	switch {
	case crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(encoded[referenceBodyBytes:]):
		return Reference{}, fmt.Errorf("%w: checksum mismatch", ErrMalformedReference)
	case body[0] != referenceVersion:
		return Reference{}, fmt.Errorf("%w: version is %d, expected %d", ErrMalformedReference, body[0], referenceVersion)
	case number == 0 || number > math.MaxInt64 || offset > RowCountLimit*RowPayloadBytes || length > math.MaxInt64:
		return Reference{}, fmt.Errorf("%w: round %d, offset %d or length %d is out of range", ErrMalformedReference, number, offset, length)
	}
	return Reference{Round: ID{Number: number, Hash: Hash(body[9:41])}, Offset: int(offset), Length: int64(length), Digest: Hash(body[53:])}, nil
}

// IsZero reports whether r is the zero value, which names no entry.
func (r Reference) IsZero() bool { return r == Reference{} }

// ParseReference is the inverse of String. It ignores letter case and
// surrounding white space, and the 0x prefix is optional.
func ParseReference(text string) (Reference, error) {
	encoded, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x"))
	if err != nil {
		return Reference{}, fmt.Errorf("%w: %.40q is not 0x followed by %d hex digits", ErrMalformedReference, text, 2*ReferenceBytes)
	}
	return DecodeReference(encoded)
}

func (r Reference) String() string { return "0x" + hex.EncodeToString(r.Encode()) }

// MarshalText implements encoding.TextMarshaler.
func (r Reference) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Reference) UnmarshalText(text []byte) (err error) {
	*r, err = ParseReference(string(text))
	return err
}
