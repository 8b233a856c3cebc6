package seal

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// Bytes is the size of a Seal.
	Bytes = roundIDBytes + 1 + trailerBytes

	roundIDBytes = 8 + len(round.Hash{})
	// trailerBytes is the size of the configuration version and the signature that end
	// a statement of the publisher key.
	trailerBytes = 8 + ed25519.SignatureSize

	sealDomain            = "colonnade/seal/v1"
	reducedDurabilityFlag = 1
)

// ErrInvalid reports a seal or a request that no honest peer sends.
var ErrInvalid = errors.New("invalid statement of the publisher key")

// Seal is the publisher key's statement that at least 64 columns of a round are held.
//
// It consists of the round number (8 bytes), the header hash (32), flags (1; bit 0 marks
// reduced durability, and others are ignored), the configuration version of the key (8), and
// the signature (64) over "colonnade/seal/v1", the network ID and the preceding fields.
type Seal [Bytes]byte

// Sign returns the seal of a round. key is the current publisher key of parameters.
func Sign(parameters round.Parameters, key ed25519.PrivateKey, id round.ID, isDurabilityReduced bool) Seal {
	var flags byte
	if isDurabilityReduced {
		flags = reducedDurabilityFlag
	}
	return Seal(appendTrailer(append(appendRoundID(nil, id), flags), sealDomain, parameters, key))
}

// GetRound returns the sealed round.
func (s *Seal) GetRound() round.ID { return decodeRoundID(s[:]) }

// IsDurabilityReduced reports whether the round might not survive the loss of the
// publishers and all full-custody nodes.
func (s *Seal) IsDurabilityReduced() bool { return s[roundIDBytes]&reducedDurabilityFlag != 0 }

// Verify checks the signature. A revoked key's seal stays valid for the rounds up to that
// key's last header, and for anchors. An error wraps either ErrInvalid or round.ErrUnverifiable.
func (s *Seal) Verify(parameters round.Parameters) error {
	number := s.GetRound().Number
	err := verifyTrailer(s[:], sealDomain, parameters, func(last *round.Header) bool {
		return last != nil && number <= last.Number || parameters.IsAnchor[s.GetRound()]
	})
	if err != nil {
		return fmt.Errorf("seal of round %d: %w", number, err)
	}
	return nil
}

func appendRoundID(buffer []byte, id round.ID) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, id.Number), id.Hash[:]...)
}

func decodeRoundID(encoded []byte) round.ID {
	return round.ID{Number: binary.BigEndian.Uint64(encoded), Hash: round.Hash(encoded[8:])}
}

func getSignedMessage(domain string, networkID round.Hash, body []byte) []byte {
	return slices.Concat([]byte(domain), networkID[:], body)
}

func appendTrailer(body []byte, domain string, parameters round.Parameters, key ed25519.PrivateKey) []byte {
	body = binary.BigEndian.AppendUint64(body, parameters.GetConfigurationVersion())
	return append(body, ed25519.Sign(key, getSignedMessage(domain, parameters.NetworkID, body))...)
}

// verifyTrailer checks a statement of at least trailerBytes bytes. If its key is revoked,
// survivesRevocation decides, given that key's last valid header or nil.
func verifyTrailer(
	encoded []byte, domain string, parameters round.Parameters, survivesRevocation func(*round.Header) bool,
) error {
	version := binary.BigEndian.Uint64(encoded[len(encoded)-trailerBytes:])
	configuration, err := parameters.GetConfiguration(version)
	if err != nil {
		return err
	}
	if configuration.IsRevoked && !survivesRevocation(configuration.LastHeader) {
		return round.ErrRevokedKey
	}
	bodyBytes := len(encoded) - ed25519.SignatureSize
	message := getSignedMessage(domain, parameters.NetworkID, encoded[:bodyBytes])
	if !signature.Verify(configuration.PublisherKey, message, encoded[bodyBytes:]) {
		return parameters.ClassifySignatureError(version, fmt.Errorf("%w: signature does not match", ErrInvalid))
	}
	return nil
}
