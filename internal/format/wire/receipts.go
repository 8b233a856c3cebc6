package wire

import (
	"errors"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
)

func init() {
	register[StorageReceipt](84)
	register[StorageReceiptRequest](85)
	register[ReceiptSetRequest](86)
	register[ReceiptSet](87)
	register[ProvenHeader](88)
}

func (*StorageReceipt) isControl()        {}
func (*StorageReceiptRequest) isControl() {}
func (*ReceiptSetRequest) isControl()     {}
func (*ReceiptSet) isControl()            {}
func (*ProvenHeader) isControl()          {}

// Validate implements Message.
func (m *StorageReceipt) Validate() error {
	return errors.Join(checkRoundID(m.Round, m.HeaderHash), checkLength("receipt", m.Receipt, seal.StorageReceiptBytes))
}

// Validate implements Message.
func (m *StorageReceiptRequest) Validate() error { return checkRoundID(m.Round, m.HeaderHash) }

// Validate implements Message.
func (m *ReceiptSetRequest) Validate() error { return checkRoundID(m.Round, m.HeaderHash) }

// Validate implements Message.
func (m *ReceiptSet) Validate() error {
	return errors.Join(checkRoundID(m.Round, m.HeaderHash),
		checkLength("committee_hash", m.CommitteeHash, len(round.Hash{})), checkLength("seats", m.Seats, seal.SeatBitmapBytes),
		checkEntries("group_counts", m.GroupCounts, 1, membership.MaxCommitteeSize),
		checkLength("aggregates", m.Aggregates, seal.GetAggregatesBytes(len(m.GroupCounts))))
}

// Validate implements Message.
func (m *ProvenHeader) Validate() error {
	if m.Set == nil {
		return errors.Join(checkLength("header", m.Header, 0), checkRange("certificate length", len(m.Certificate), 1, MaxFrameBytes))
	}
	return errors.Join(m.Set.Validate(), checkLength("certificate", m.Certificate, 0))
}

// NewReceiptSet returns the message for set, which holds receipts of committee for round id.
func NewReceiptSet(id round.ID, committee round.Hash, set seal.ReceiptSet) *ReceiptSet {
	return &ReceiptSet{
		Round: id.Number, HeaderHash: id.Hash[:], CommitteeHash: committee[:],
		Seats: set.Seats[:], GroupCounts: set.GroupCounts, Aggregates: set.Aggregates,
	}
}

// ToSet returns the receipts of a valid message.
func (m *ReceiptSet) ToSet() *seal.ReceiptSet {
	return &seal.ReceiptSet{Seats: [seal.SeatBitmapBytes]byte(m.Seats), GroupCounts: m.GroupCounts, Aggregates: m.Aggregates}
}
