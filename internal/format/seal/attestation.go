package seal

import (
	"crypto/ed25519"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// AttestationBytes is the size of an Attestation.
const AttestationBytes = ed25519.PublicKeySize + round.ColumnSetBytes + ed25519.SignatureSize

const attestationDomain = "colonnade/attestation/v1"

// Attestation is a node's statement that it has verified and durably stored custody
// columns of one round. Unlike a receipt, it depends on no term and is no vote.
//
// It consists of the node's public key (32 bytes), the columns (16), and its signature (64) over
// "colonnade/attestation/v1", the network ID, the round number, the header hash and the columns.
type Attestation [AttestationBytes]byte

// SignAttestation returns the attestation for columns of a round.
func SignAttestation(key ed25519.PrivateKey, networkID round.Hash, id round.ID, columns round.ColumnSet) Attestation {
	signed := ed25519.Sign(key, getAttestationMessage(networkID, id, columns))
	return Attestation(slices.Concat([]byte(identity.GetPublicKey(key)), columns.Encode(), signed))
}

func getAttestationMessage(networkID round.Hash, id round.ID, columns round.ColumnSet) []byte {
	return getSignedMessage(attestationDomain, networkID, append(appendRoundID(nil, id), columns.Encode()...))
}

// GetSigner returns the node ID of the signer.
func (a *Attestation) GetSigner() identity.NodeID {
	return identity.DeriveNodeID(a[:ed25519.PublicKeySize])
}

// GetColumns returns the columns that the signer stored.
func (a *Attestation) GetColumns() round.ColumnSet {
	return round.DecodeColumnSet(a[ed25519.PublicKeySize:][:round.ColumnSetBytes])
}

// IsValidFor reports whether the signer signed the attestation for this round.
func (a *Attestation) IsValidFor(networkID round.Hash, id round.ID) bool {
	message := getAttestationMessage(networkID, id, a.GetColumns())
	return signature.Verify(a[:ed25519.PublicKeySize], message, a[AttestationBytes-ed25519.SignatureSize:])
}
