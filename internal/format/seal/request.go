package seal

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// MaxRequestRounds bounds Request.Rounds.
	MaxRequestRounds = 32

	requestDomain      = "colonnade/attestation-request/v1"
	requestPrefixBytes = 8 + 8
	recountFlag        = 1 << 63
)

// Request asks every node for its attestations. It is signed because it is flooded.
//
// The encoding is Nonce (8 bytes), ChainHeight (8, with IsRecount as its highest bit), each round as number (8) and header hash
// (32), the configuration version of the publisher key (8), and the signature (64) over
// "colonnade/attestation-request/v1", the network ID and the preceding fields.
type Request struct {
	// Nonce is random. A node handles each nonce once.
	Nonce uint64
	// ChainHeight is the publisher's, so that a node can ignore an old request without a clock.
	ChainHeight round.Number
	Rounds      []round.ID
	// IsRecount asks also the nodes that have a round's seal. They attest its number with
	// another hash: the SHA-256 of "colonnade/recount/v1" and the header hash.
	IsRecount bool
}

// Sign returns the encoding of r. key is the current publisher key of parameters.
func (r Request) Sign(parameters round.Parameters, key ed25519.PrivateKey) []byte {
	height := r.ChainHeight
	if r.IsRecount {
		height |= recountFlag
	}
	body := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.Nonce), height)
	for _, id := range r.Rounds {
		body = appendRoundID(body, id)
	}
	return appendTrailer(body, requestDomain, parameters, key)
}

// DecodeRequest parses encoded and does not check the signature. An error wraps ErrInvalid.
func DecodeRequest(encoded []byte) (Request, error) {
	listBytes := len(encoded) - requestPrefixBytes - trailerBytes
	if listBytes <= 0 || listBytes > MaxRequestRounds*roundIDBytes || listBytes%roundIDBytes != 0 {
		return Request{}, fmt.Errorf("%w: %d bytes are not an attestation request for 1 to %d rounds",
			ErrInvalid, len(encoded), MaxRequestRounds)
	}
	height := binary.BigEndian.Uint64(encoded[8:])
	request := Request{Nonce: binary.BigEndian.Uint64(encoded), ChainHeight: height &^ recountFlag, IsRecount: height&recountFlag != 0}
	for entry := range slices.Chunk(encoded[requestPrefixBytes:][:listBytes], roundIDBytes) {
		request.Rounds = append(request.Rounds, decodeRoundID(entry))
	}
	return request, nil
}

// VerifyRequest checks the size and the signature of an encoded request. An error wraps
// either ErrInvalid or round.ErrUnverifiable.
func VerifyRequest(parameters round.Parameters, encoded []byte) error {
	if _, err := DecodeRequest(encoded); err != nil {
		return err
	}
	if err := verifyTrailer(encoded, requestDomain, parameters, func(*round.Header) bool { return false }); err != nil {
		return fmt.Errorf("attestation request: %w", err)
	}
	return nil
}
