package membership

import (
	"encoding/binary"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Directory is an immutable snapshot of the newest record of each registered
// member. Callers must not modify the slices that it returns, which are all
// ordered by node ID.
type Directory struct {
	records []*Record
	// prefixes[i] is the first 8 bytes of the node ID of records[i]. It is far
	// cheaper than a map to build and to keep.
	prefixes    []uint64
	custodians  [round.ColumnCount][]*Record
	fullCustody []*Record
	publishers  []*Record

	memberRates, fullCustodyRates TypicalRates
}

// NewDirectory indexes records, which must have distinct node IDs.
func NewDirectory(records []*Record) *Directory {
	d := &Directory{records: slices.Clone(records), prefixes: make([]uint64, len(records))}
	slices.SortFunc(d.records, func(a, b *Record) int { return a.NodeID.Compare(b.NodeID) })
	var custodianCounts [round.ColumnCount]int
	for _, record := range d.records {
		for column := range record.Columns.All() {
			custodianCounts[column]++
		}
	}
	for index, record := range d.records {
		d.prefixes[index] = binary.BigEndian.Uint64(record.NodeID[:])
		switch {
		case record.IsPublisher:
			d.publishers = append(d.publishers, record)
		case record.IsFullCustody():
			d.fullCustody = append(d.fullCustody, record)
		default:
			for column := range record.Columns.All() {
				if d.custodians[column] == nil {
					d.custodians[column] = make([]*Record, 0, custodianCounts[column])
				}
				d.custodians[column] = append(d.custodians[column], record)
			}
		}
	}
	d.indexRates()
	return d
}

// GetRecord returns a member's record, or nil.
func (d *Directory) GetRecord(id identity.NodeID) *Record {
	prefix := binary.BigEndian.Uint64(id[:])
	index, _ := slices.BinarySearch(d.prefixes, prefix)
	for ; index < len(d.prefixes) && d.prefixes[index] == prefix; index++ {
		if d.records[index].NodeID == id {
			return d.records[index]
		}
	}
	return nil
}

// ListRecords returns every record.
func (d *Directory) ListRecords() []*Record { return d.records }

// ListCustodians returns the members that advertise column for new rounds,
// without the full-custody nodes and the publisher.
func (d *Directory) ListCustodians(column int) []*Record { return d.custodians[column] }

// ListFullCustody returns the full-custody nodes, without the publisher.
func (d *Directory) ListFullCustody() []*Record { return d.fullCustody }

// ListPublishers returns the active publisher and its standbys.
func (d *Directory) ListPublishers() []*Record { return d.publishers }

// CountAdvertisedColumns returns the sum of all records' custody counts for new rounds.
func (d *Directory) CountAdvertisedColumns() int {
	count := round.ColumnCount * (len(d.fullCustody) + len(d.publishers))
	for _, custodians := range &d.custodians {
		count += len(custodians)
	}
	return count
}

// GetPublisher returns the record of one of the publishers, or nil.
func (d *Directory) GetPublisher() *Record {
	if len(d.publishers) == 0 {
		return nil
	}
	return d.publishers[0]
}
