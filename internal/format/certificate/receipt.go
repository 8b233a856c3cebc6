package certificate

import (
	"crypto/ed25519"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// ReceiptBytes is the size of an encoded Receipt.
const ReceiptBytes = ed25519.PublicKeySize + round.ColumnSetBytes + ed25519.SignatureSize

const receiptDomain = "colonnade/receipt/v1"

// Receipt is a member's statement that it has verified and durably stored columns
// of one round.
//
// It consists of the member's public key (32 bytes), the columns (16), and its
// signature (64) over "colonnade/receipt/v1", the network ID, the header hash and
// the columns.
type Receipt [ReceiptBytes]byte

// SignReceipt returns the receipt for columns of header.
func SignReceipt(key ed25519.PrivateKey, header *round.Header, columns round.ColumnSet) Receipt {
	return Receipt(slices.Concat([]byte(identity.GetPublicKey(key)), columns.Encode(), ed25519.Sign(key, getReceiptMessage(header, columns))))
}

func getReceiptMessage(header *round.Header, columns round.ColumnSet) []byte {
	return slices.Concat([]byte(receiptDomain), header.NetworkID[:], header.Hash[:], columns.Encode())
}

// GetSigner returns the node ID of the member.
func (r *Receipt) GetSigner() identity.NodeID {
	return identity.DeriveNodeID(r[:ed25519.PublicKeySize])
}

// GetColumns returns the columns that the member stored.
func (r *Receipt) GetColumns() round.ColumnSet {
	return round.DecodeColumnSet(r[ed25519.PublicKeySize:][:round.ColumnSetBytes])
}

// IsValidFor reports whether the member signed the receipt for header.
func (r *Receipt) IsValidFor(header *round.Header) bool {
	return signature.Verify(r[:ed25519.PublicKeySize], getReceiptMessage(header, r.GetColumns()), r[ReceiptBytes-ed25519.SignatureSize:])
}
