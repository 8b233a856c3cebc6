package seal

import (
	"crypto/ed25519"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/signature"
)

// AttestationBytes is the size of an Attestation.
const AttestationBytes = ed25519.PublicKeySize + 1 + ed25519.SignatureSize

const attestationDomain = "colonnade/attestation/v1"

// Attestation is a node's statement that it has verified and durably stored its custody
// columns of one round. Unlike a receipt, it depends on no term and is no vote.
//
// It consists of the node's public key (32 bytes), the custody group count whose columns it
// stored (1), and its signature (64) over "colonnade/attestation/v1", the network ID, the
// round number, the header hash and the count.
type Attestation [AttestationBytes]byte

// SignAttestation returns the attestation for groupCount custody columns of a round.
func SignAttestation(key ed25519.PrivateKey, networkID round.Hash, id round.ID, groupCount int) Attestation {
	signed := ed25519.Sign(key, getAttestationMessage(networkID, id, groupCount))
	return Attestation(slices.Concat([]byte(identity.GetPublicKey(key)), []byte{byte(groupCount)}, signed))
}

func getAttestationMessage(networkID round.Hash, id round.ID, groupCount int) []byte {
	return getSignedMessage(attestationDomain, networkID, append(appendRoundID(nil, id), byte(groupCount)))
}

// GetSigner returns the node ID of the signer.
func (a *Attestation) GetSigner() identity.NodeID {
	return identity.DeriveNodeID(a[:ed25519.PublicKeySize])
}

// GetGroupCount returns the custody group count whose columns the signer stored.
func (a *Attestation) GetGroupCount() int { return int(a[ed25519.PublicKeySize]) }

// IsValidFor reports whether the signer signed the attestation for this round.
func (a *Attestation) IsValidFor(networkID round.Hash, id round.ID) bool {
	message := getAttestationMessage(networkID, id, a.GetGroupCount())
	return signature.Verify(a[:ed25519.PublicKeySize], message, a[ed25519.PublicKeySize+1:])
}
