package membership

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// RegistryHead is the signed part of a registry, which proves that a version
// exists before its members are transferred. The zero value precedes every head.
//
// The encoding is: format (1 byte), version (8, big-endian), Digest (32), and
// the signature (64) over a domain string, the network ID and those fields.
type RegistryHead struct {
	Version uint64
	// Digest is the SHA-256 of the members in ascending order, each as node ID
	// and big-endian stake. In format 2 the committee list precedes them, after
	// its length (2 bytes). In format 4 the page index of a Sample follows that list instead.
	Digest    round.Hash
	format    byte
	signature [ed25519.SignatureSize]byte
}

// DecodeRegistryHead parses a head and does not check its signature. Empty input
// gives the zero head.
func DecodeRegistryHead(encoded []byte) (RegistryHead, error) {
	if len(encoded) == 0 {
		return RegistryHead{}, nil
	}
	if encoded[0] > seatedRegistryFormat && encoded[0] != pagedRegistryFormat {
		return RegistryHead{}, fmt.Errorf("registry of format %d %w", encoded[0], round.ErrUnverifiable)
	}
	if len(encoded) != RegistryHeadBytes || encoded[0] < registryFormat {
		return RegistryHead{}, fmt.Errorf("%w: %d bytes are not a head of format %d", ErrInvalidRegistry, len(encoded), max(registryFormat, encoded[0]))
	}
	return RegistryHead{
		Version: binary.BigEndian.Uint64(encoded[1:]), Digest: round.Hash(encoded[9:]), format: encoded[0],
		signature: [ed25519.SignatureSize]byte(encoded[registryBodyBytes:]),
	}, nil
}

// Encode is the inverse of DecodeRegistryHead.
func (h RegistryHead) Encode() []byte {
	if h == (RegistryHead{}) {
		return nil
	}
	return slices.Concat(binary.BigEndian.AppendUint64([]byte{h.format}, h.Version), h.Digest[:], h.signature[:])
}

// Verify checks the head's signature.
func (h RegistryHead) Verify(networkID round.Hash, registryKey ed25519.PublicKey) error {
	if h.Version == 0 || !signature.Verify(registryKey, h.getSignedMessage(networkID), h.signature[:]) {
		return fmt.Errorf("%w: version %d is not signed by the registry key of network %s", ErrInvalidRegistry, h.Version, networkID)
	}
	return nil
}

func (h RegistryHead) getSignedMessage(networkID round.Hash) []byte {
	return getSignedMessage(registryDomain, networkID, h.Encode()[:registryBodyBytes])
}

// Supersedes reports whether h replaces other. If one version was signed twice,
// the higher digest wins, so that all nodes converge.
func (h RegistryHead) Supersedes(other RegistryHead) bool {
	return h.Version > other.Version || h.Version == other.Version && slices.Compare(h.Digest[:], other.Digest[:]) > 0
}
