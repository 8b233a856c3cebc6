package round

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	headerVersion     = 1
	headerPrefixBytes = 1 + 32 + 8 + 32 + 8 + 2 + 1
	signatureDomain   = "colonnade/header/v1"
)

// ErrInvalidHeader is wrapped by every error of DecodeHeader and VerifyHeader.
var ErrInvalidHeader = errors.New("invalid header")

// Header is a round's signed header. It is immutable once constructed.
//
// The encoding, with big-endian integers, is: version (1 byte), network ID
// (32), number (8), parent hash (32), release time in Unix nanoseconds (8), row
// count (2), commitment size (1), the commitments, and an Ed25519 signature
// (64). Hash is the SHA-256 of everything before the signature. The signed
// message is "colonnade/header/v1" followed by Hash.
type Header struct {
	ID
	NetworkID  Hash
	ParentHash Hash
	ReleasedAt time.Time
	// Commitments has one entry per row.
	Commitments [][]byte
	Signature   []byte

	encoded []byte
}

// RowCount returns the number of rows in the round.
func (h *Header) RowCount() int { return len(h.Commitments) }

// Encode returns the header's encoding. The caller must not modify it.
func (h *Header) Encode() []byte { return h.encoded }

// SignHeader returns the signed header of the round that follows parent. The
// parent of round 1 is the zero ID. Commitments must all have the same size.
func SignHeader(key ed25519.PrivateKey, networkID Hash, parent ID, releasedAt time.Time, commitments [][]byte) (*Header, error) {
	commitmentBytes := 0
	if len(commitments) > 0 {
		commitmentBytes = len(commitments[0])
	}
	encoded := append([]byte{headerVersion}, networkID[:]...)
	encoded = binary.BigEndian.AppendUint64(encoded, parent.Number+1)
	encoded = append(encoded, parent.Hash[:]...)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(releasedAt.UnixNano()))
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(commitments)))
	encoded = append(encoded, byte(commitmentBytes))
	encoded = append(encoded, slices.Concat(commitments...)...)
	return DecodeHeader(append(encoded, ed25519.Sign(key, getSignedMessage(sha256.Sum256(encoded)))...))
}

// DecodeHeader parses encoded, which it retains, and does not check the
// signature. Input from a peer goes through Parameters.VerifyHeader instead.
func DecodeHeader(encoded []byte) (*Header, error) {
	if len(encoded) < headerPrefixBytes+ed25519.SignatureSize || encoded[0] != headerVersion {
		return nil, fmt.Errorf("%w: %d bytes are not a version %d header", ErrInvalidHeader, len(encoded), headerVersion)
	}
	body := encoded[:len(encoded)-ed25519.SignatureSize]
	rowCount, commitmentBytes := int(binary.BigEndian.Uint16(body[81:])), int(body[83])
	if len(body) != headerPrefixBytes+rowCount*commitmentBytes || (rowCount == 0) != (commitmentBytes == 0) {
		return nil, fmt.Errorf("%w: %d bytes do not hold %d commitments of %d bytes", ErrInvalidHeader, len(encoded), rowCount, commitmentBytes)
	}
	header := &Header{
		ID:         ID{Number: binary.BigEndian.Uint64(body[33:]), Hash: sha256.Sum256(body)},
		NetworkID:  Hash(body[1:33]),
		ParentHash: Hash(body[41:73]),
		ReleasedAt: time.Unix(0, int64(binary.BigEndian.Uint64(body[73:]))).UTC(),
		Signature:  encoded[len(body):],
		encoded:    encoded,
	}
	if header.Number == 0 {
		return nil, fmt.Errorf("%w: round number is 0", ErrInvalidHeader)
	}
	if rowCount > 0 {
		header.Commitments = slices.Collect(slices.Chunk(body[headerPrefixBytes:], commitmentBytes))
	}
	return header, nil
}

// VerifyHeader parses encoded and checks its network ID, row count and signature.
func (p Parameters) VerifyHeader(encoded []byte) (*Header, error) {
	header, err := DecodeHeader(encoded)
	switch {
	case err != nil:
		return nil, err
	case header.NetworkID != p.NetworkID:
		return nil, fmt.Errorf("%w: network ID is %s, expected %s", ErrInvalidHeader, header.NetworkID, p.NetworkID)
	case header.RowCount() > p.MaxRows:
		return nil, fmt.Errorf("%w: row count %d exceeds max_blobs %d", ErrInvalidHeader, header.RowCount(), p.MaxRows)
	case !ed25519.Verify(p.PublisherKey, getSignedMessage(header.Hash), header.Signature):
		return nil, fmt.Errorf("%w: signature of round %d is not the publisher's", ErrInvalidHeader, header.Number)
	}
	return header, nil
}

func getSignedMessage(hash Hash) []byte { return append([]byte(signatureDomain), hash[:]...) }
