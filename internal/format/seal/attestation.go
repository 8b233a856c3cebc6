package seal

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// AttestationBytes is the size of an Attestation.
	AttestationBytes = signatureOffset + ed25519.SignatureSize
	// ShortAttestationBytes is the size of a ShortAttestation.
	ShortAttestationBytes = signerOffset + 8

	// A tag can be guessed only by sending it to a publisher, so 64 bits suffice.
	tagBytes        = 8
	signerOffset    = round.ColumnSetBytes + tagBytes
	signatureOffset = signerOffset + len(identity.NodeID{})

	attestationDomain = "colonnade/attestation/v2"
	tagKeyDomain      = "colonnade/tag-key/v1"
)

// TagKey is the secret that one node shares with the holders of the publisher key. Both derive it without a message.
type TagKey [sha256.Size]byte

// DeriveMemberTagKey returns the key of the node with identity key member, or nil if publisher is no usable key.
func DeriveMemberTagKey(networkID round.Hash, member ed25519.PrivateKey, publisher ed25519.PublicKey) *TagKey {
	return deriveTagKey(networkID, member, publisher, identity.GetPublicKey(member), publisher)
}

// DerivePublisherTagKey returns the same key as DeriveMemberTagKey, or nil if member is no usable key.
func DerivePublisherTagKey(networkID round.Hash, member ed25519.PublicKey, publisher ed25519.PrivateKey) *TagKey {
	return deriveTagKey(networkID, publisher, member, member, identity.GetPublicKey(publisher))
}

func deriveTagKey(networkID round.Hash, own ed25519.PrivateKey, other, member, publisher []byte) *TagKey {
	secret, isValid := signature.ComputeSharedSecret(own, other)
	if !isValid {
		return nil
	}
	return new(TagKey(sha256.Sum256(getSignedMessage(tagKeyDomain, networkID, slices.Concat(member, publisher, secret)))))
}

// computeTag is HMAC-SHA256 on the stack. The allocations of crypto/hmac would take a third of a publisher's time for an attestation.
func (k *TagKey) computeTag(id round.ID, columns []byte) [tagBytes]byte {
	var buffer [2 * sha256.BlockSize]byte
	padKey := func(pad byte) []byte {
		for index := range sha256.BlockSize {
			buffer[index] = pad
		}
		subtle.XORBytes(buffer[:len(k)], buffer[:len(k)], k[:])
		return buffer[:sha256.BlockSize]
	}
	inner := sha256.Sum256(append(appendRoundID(padKey(0x36), id), columns...))
	outer := sha256.Sum256(append(padKey(0x5c), inner[:]...))
	return [tagBytes]byte(outer[:])
}

// Attestation is a node's statement that it has verified and durably stored custody
// columns of one round. Unlike a receipt, it depends on no term and is no vote.
//
// A publisher checks only its tag, which costs a hundredth of a signature check. Relays cannot check
// the tag, so they check the signature, and no peer can make them forward a false attestation.
//
// It consists of the columns (16 bytes), the tag (8), the node ID (32), and the node's signature (64) over
// "colonnade/attestation/v2", the network ID, the round number, the header hash and the preceding fields.
// The tag is the start of the HMAC-SHA256, under the TagKey, of the round number, the header hash and the columns.
type Attestation [AttestationBytes]byte

// ShortAttestation is the start of an Attestation, which is all that a publisher needs.
type ShortAttestation [ShortAttestationBytes]byte

// SignAttestation returns the attestation for columns of a round.
func SignAttestation(key ed25519.PrivateKey, tagKey *TagKey, networkID round.Hash, id round.ID, columns round.ColumnSet) Attestation {
	signer, tag := identity.DeriveNodeID(identity.GetPublicKey(key)), tagKey.computeTag(id, columns.Encode())
	body := slices.Concat(columns.Encode(), tag[:], signer[:])
	return Attestation(append(body, ed25519.Sign(key, getAttestationMessage(networkID, id, body))...))
}

func getAttestationMessage(networkID round.Hash, id round.ID, body []byte) []byte {
	return getSignedMessage(attestationDomain, networkID, append(appendRoundID(nil, id), body...))
}

// GetSigner returns the node ID of the signer.
func (a *Attestation) GetSigner() identity.NodeID { return identity.NodeID(a[signerOffset:]) }

// IsSignedBy reports whether signer signed the attestation for this round.
func (a *Attestation) IsSignedBy(signer ed25519.PublicKey, networkID round.Hash, id round.ID) bool {
	return signature.Verify(signer, getAttestationMessage(networkID, id, a[:signatureOffset]), a[signatureOffset:])
}

// GetSignerPrefix returns the first 8 bytes of the signer's node ID.
func (a *ShortAttestation) GetSignerPrefix() uint64 { return binary.BigEndian.Uint64(a[signerOffset:]) }

// GetColumns returns the columns that the signer stored.
func (a *ShortAttestation) GetColumns() round.ColumnSet {
	return round.DecodeColumnSet(a[:round.ColumnSetBytes])
}

// HasValidTag reports whether the holder of key, which may be nil, made the attestation for this round.
func (a *ShortAttestation) HasValidTag(key *TagKey, id round.ID) bool {
	if key == nil {
		return false
	}
	expected := key.computeTag(id, a[:round.ColumnSetBytes])
	return subtle.ConstantTimeCompare(expected[:], a[round.ColumnSetBytes:signerOffset]) == 1
}
