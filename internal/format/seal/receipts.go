package seal

import (
	"crypto/ed25519"
	"fmt"
	"slices"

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

	// maxPartReceipts keeps the verification of a SetPart near 1 ms, so that several cores can share a set.
	maxPartReceipts      = 32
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

// Verify returns the columns that signer stored of round id. The result does not depend on the
// version of its record, so isValid is false only for a receipt that no honest peer sends.
func (r *StorageReceipt) Verify(signer *membership.Record, networkID round.Hash, id round.ID) (columns round.ColumnSet, isValid bool) {
	statement, columns := getStatement(signer, r[0], networkID, id)
	return columns, isValidCount(r[0]) && signature.Verify(statement.PublicKey, statement.Message, r[1:])
}

func isValidCount(groupCount byte) bool {
	return groupCount >= custody.MinGroupCount && groupCount <= round.ColumnCount
}

// getStatement returns what signer signs for its first groupCount columns, and those columns.
func getStatement(signer *membership.Record, groupCount byte, networkID round.Hash, id round.ID) (signature.Statement, round.ColumnSet) {
	columns := signer.Columns
	if columns.Len() != int(groupCount) {
		columns = custody.GetColumns(signer.NodeID, int(groupCount))
	}
	return signature.Statement{PublicKey: signer.PublicKey, Message: getReceiptMessage(networkID, id, columns)}, columns
}

// SignedReceipt is a StorageReceipt with the record of its signer.
type SignedReceipt struct {
	Signer  *membership.Record
	Receipt StorageReceipt
}

// ReceiptSet holds storage receipts of one round from the voters of one committee. It shows that
// the round is recoverable if they are a quorum, and cover 64 columns.
type ReceiptSet struct {
	// Seats has bit i%8 of byte i/8 set if seat i has signed.
	Seats [SeatBitmapBytes]byte
	// GroupCounts holds the count of each of those receipts, in the order of the seats.
	GroupCounts []byte
	// Aggregates holds a signature.Aggregate of each maxPartReceipts of them, and one of the rest.
	Aggregates []byte
}

// GetAggregatesBytes returns the size of ReceiptSet.Aggregates for receiptCount receipts.
func GetAggregatesBytes(receiptCount int) (size int) {
	for ; receiptCount > 0; receiptCount -= maxPartReceipts {
		size += signature.GetAggregateBytes(min(receiptCount, maxPartReceipts))
	}
	return size
}

// NewReceiptSet returns the set of those of receipts, all for round id, whose signers have a seat in committee.
func NewReceiptSet(committee *membership.Committee, networkID round.Hash, id round.ID, receipts map[identity.NodeID]SignedReceipt) (set ReceiptSet) {
	var statements []signature.Statement
	var signatures [][ed25519.SignatureSize]byte
	for index, seat := range committee.Seats {
		if signed, hasSigned := receipts[seat]; hasSigned {
			statement, _ := getStatement(signed.Signer, signed.Receipt[0], networkID, id)
			statements, signatures = append(statements, statement), append(signatures, [ed25519.SignatureSize]byte(signed.Receipt[1:]))
			set.Seats[index/8] |= 1 << (index % 8)
			set.GroupCounts = append(set.GroupCounts, signed.Receipt[0])
		}
	}
	for part := range slices.Chunk(statements, maxPartReceipts) {
		set.Aggregates = append(set.Aggregates, signature.Aggregate(part, signatures[:len(part)])...)
		signatures = signatures[len(part):]
	}
	return set
}

// SetPart is a part of a ReceiptSet that can be verified by itself.
type SetPart struct {
	Signers                []*membership.Record
	groupCounts, aggregate []byte
}

// Verify returns the union of the signers' columns. Its result is as that of StorageReceipt.Verify for all of them.
func (p SetPart) Verify(networkID round.Hash, id round.ID) (columns round.ColumnSet, isValid bool) {
	statements := make([]signature.Statement, len(p.Signers))
	for index, signer := range p.Signers {
		if !isValidCount(p.groupCounts[index]) {
			return round.ColumnSet{}, false
		}
		statement, signed := getStatement(signer, p.groupCounts[index], networkID, id)
		statements[index], columns = statement, columns.Union(signed)
	}
	return columns, signature.VerifyAggregate(statements, p.aggregate)
}

// ListQuorum pairs the parts with their signers' records, and checks no signature. It fails unless
// directory shows that all signers are voters, and a quorum. Another directory may give another result.
func (s *ReceiptSet) ListQuorum(committee *membership.Committee, directory *membership.Directory) ([]SetPart, error) {
	signers, voterCount := make([]*membership.Record, 0, len(s.GroupCounts)), 0
	for index, id := range committee.Seats {
		record := directory.GetRecord(id)
		if record.CanVote() {
			voterCount++
		}
		if s.Seats[index/8]>>(index%8)&1 == 0 {
			continue
		}
		if record == nil || !record.CanVote() {
			return nil, fmt.Errorf("signer %s has no record or is a publisher", id)
		}
		signers = append(signers, record)
	}
	if len(s.GroupCounts) != len(signers) || len(s.Aggregates) != GetAggregatesBytes(len(signers)) {
		return nil, fmt.Errorf("%d counts and %d bytes of aggregates are not those of %d signers", len(s.GroupCounts), len(s.Aggregates), len(signers))
	}
	if quorum := membership.GetQuorum(voterCount); len(signers) < quorum {
		return nil, fmt.Errorf("%d receipts, expected at least %d", len(signers), quorum)
	}
	var parts []SetPart
	groupCounts, aggregates := s.GroupCounts, s.Aggregates
	for part := range slices.Chunk(signers, maxPartReceipts) {
		size := signature.GetAggregateBytes(len(part))
		parts = append(parts, SetPart{Signers: part, groupCounts: groupCounts[:len(part)], aggregate: aggregates[:size]})
		groupCounts, aggregates = groupCounts[len(part):], aggregates[size:]
	}
	return parts, nil
}
