package seal

import (
	"crypto/ed25519"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// StorageReceiptBytes is the size of a StorageReceipt.
	StorageReceiptBytes = 1 + ed25519.SignatureSize
	// SeatBitmapBytes is the size of ReceiptSet.Seats.
	SeatBitmapBytes = (membership.MaxCommitteeSize + 7) / 8

	storageReceiptDomain = "colonnade/storage-receipt/v1"
)

// StorageReceipt is a voter's statement to all members that it has durably stored a whole custody set.
// It consists of the set's count (1 byte) and the signature (64) over "colonnade/storage-receipt/v1", the network ID,
// the round number, the header hash and the columns. The signer's record supplies the key, and its node ID the columns.
//
// The count is at least custody.MinGroupCount. With any subset of a custody, most honest
// voters could truthfully sign for a round of which only 63 columns exist.
type StorageReceipt [StorageReceiptBytes]byte

// SignStorageReceipt returns the receipt for the first groupCount custody columns of key's node.
func SignStorageReceipt(key ed25519.PrivateKey, networkID round.Hash, id round.ID, groupCount int) (receipt StorageReceipt) {
	columns := custody.GetColumns(identity.DeriveNodeID(identity.GetPublicKey(key)), groupCount)
	receipt[0] = byte(groupCount)
	copy(receipt[1:], ed25519.Sign(key, getReceiptMessage(networkID, id, columns)))
	return receipt
}

func getReceiptMessage(networkID round.Hash, id round.ID, columns round.ColumnSet) []byte {
	return getSignedMessage(storageReceiptDomain, networkID, append(appendRoundID(nil, id), columns.Encode()...))
}

// GetGroupCount returns the number of columns that the signer stored.
func (r *StorageReceipt) GetGroupCount() int { return int(r[0]) }

// SignedReceipt is a StorageReceipt with the record of its claimed signer.
type SignedReceipt struct {
	Signer  *membership.Record
	Receipt StorageReceipt
}

// Verify returns the columns that the signer stored of round id. The result does not depend on the
// version of the signer's record, so isValid is false only for a receipt that no honest peer sends.
func (s *SignedReceipt) Verify(networkID round.Hash, id round.ID) (columns round.ColumnSet, isValid bool) {
	groupCount := s.Receipt.GetGroupCount()
	if groupCount < custody.MinGroupCount || groupCount > round.ColumnCount {
		return round.ColumnSet{}, false
	}
	if columns = s.Signer.Columns; columns.Len() != groupCount {
		columns = custody.GetColumns(s.Signer.NodeID, groupCount)
	}
	return columns, signature.Verify(s.Signer.PublicKey, getReceiptMessage(networkID, id, columns), s.Receipt[1:])
}

// ReceiptSet holds storage receipts of one round from the voters of one committee. It shows that
// the round is recoverable if they are a quorum, and cover 64 columns.
type ReceiptSet struct {
	// Seats has bit i%8 of byte i/8 set if seat i has signed.
	Seats [SeatBitmapBytes]byte
	// Receipts holds the concatenated receipts of those seats, in their order.
	Receipts []byte
}

// NewReceiptSet returns the set of those of receipts whose signers have a seat in committee.
func NewReceiptSet(committee *membership.Committee, receipts map[identity.NodeID]StorageReceipt) (set ReceiptSet) {
	for index, id := range committee.Seats {
		if receipt, hasSigned := receipts[id]; hasSigned {
			set.Seats[index/8] |= 1 << (index % 8)
			set.Receipts = append(set.Receipts, receipt[:]...)
		}
	}
	return set
}

// ListQuorum pairs the receipts with their signers' records, and checks no signature. It fails unless
// directory shows that all signers are voters, and a quorum. Another directory may give another result.
func (s *ReceiptSet) ListQuorum(committee *membership.Committee, directory *membership.Directory) ([]SignedReceipt, error) {
	signed := make([]SignedReceipt, 0, len(s.Receipts)/StorageReceiptBytes)
	remaining, voterCount := s.Receipts, 0
	for index, id := range committee.Seats {
		record := directory.GetRecord(id)
		if record.CanVote() {
			voterCount++
		}
		if s.Seats[index/8]>>(index%8)&1 == 0 {
			continue
		}
		if record == nil || !record.CanVote() || len(remaining) < StorageReceiptBytes {
			return nil, fmt.Errorf("signer %s has no record, is a publisher or has no receipt", id)
		}
		signed = append(signed, SignedReceipt{Signer: record, Receipt: StorageReceipt(remaining)})
		remaining = remaining[StorageReceiptBytes:]
	}
	if len(remaining) > 0 {
		return nil, fmt.Errorf("%d bytes of receipts belong to no seat", len(remaining))
	}
	if quorum := membership.GetQuorum(voterCount); len(signed) < quorum {
		return nil, fmt.Errorf("%d receipts, expected at least %d", len(signed), quorum)
	}
	return signed, nil
}
