package membership

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// Directory is an immutable snapshot of the newest record of each registered
// member. Callers must not modify the slices that it returns, which are all
// ordered by node ID.
type Directory struct {
	records     []*Record
	byNodeID    map[identity.NodeID]*Record
	custodians  [round.ColumnCount][]*Record
	fullCustody []*Record
	publisher   *Record
}

// NewDirectory indexes records, which must have distinct node IDs.
func NewDirectory(records []*Record) *Directory {
	d := &Directory{records: slices.Clone(records), byNodeID: make(map[identity.NodeID]*Record, len(records))}
	slices.SortFunc(d.records, func(a, b *Record) int { return a.NodeID.Compare(b.NodeID) })
	for _, record := range d.records {
		d.byNodeID[record.NodeID] = record
		switch {
		case record.IsPublisher:
			d.publisher = record
		case record.IsFullCustody():
			d.fullCustody = append(d.fullCustody, record)
		default:
			for column := range record.Columns.All() {
				d.custodians[column] = append(d.custodians[column], record)
			}
		}
	}
	return d
}

// GetRecord returns a member's record, or nil.
func (d *Directory) GetRecord(id identity.NodeID) *Record { return d.byNodeID[id] }

// ListRecords returns every record.
func (d *Directory) ListRecords() []*Record { return d.records }

// ListCustodians returns the members that advertise column for new rounds,
// without the full-custody nodes and the publisher.
func (d *Directory) ListCustodians(column int) []*Record { return d.custodians[column] }

// ListFullCustody returns the full-custody nodes, without the publisher.
func (d *Directory) ListFullCustody() []*Record { return d.fullCustody }

// GetPublisher returns the publisher's record, or nil.
func (d *Directory) GetPublisher() *Record { return d.publisher }
