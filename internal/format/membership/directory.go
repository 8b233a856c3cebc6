package membership

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Directory is an immutable snapshot of the newest record of each registered
// member. Callers must not modify the slices that it returns, which are all
// ordered by node ID.
type Directory struct {
	records []*Record
	// registry, if not nil, limits the custody of each record. See WithRegistry.
	registry *Registry
	// prefixes[i] is the first 8 bytes of the node ID of records[i]. It is far
	// cheaper than a map to build and to keep.
	prefixes    []uint64
	custodians  [round.ColumnCount][]*Record
	fullCustody []*Record
	publishers  []*Record
	reduced     []*Record
	nonVoters   []*Record
	// aboveMinimum has the publishers, and the members that advertise more than the minimum for some round.
	aboveMinimum []*Record

	memberRates, fullCustodyRates TypicalRates
	// derived holds the results of Derive.
	derived *sync.Map
}

// Derive returns the result of compute, which must depend only on d and key, and which
// nobody may modify. d keeps it, so the nodes of a simulation compute it once.
func Derive[K comparable, V any](d *Directory, key K, compute func() V) V {
	value, isKnown := d.derived.Load(key)
	if !isKnown {
		value, _ = d.derived.LoadOrStore(key, compute())
	}
	return value.(V)
}

// NewDirectory indexes records, which must have distinct node IDs.
func NewDirectory(records []*Record) *Directory {
	d := &Directory{records: slices.Clone(records), prefixes: make([]uint64, len(records)), derived: &sync.Map{}}
	slices.SortFunc(d.records, compareNodeIDs)
	var custodianCounts custody.Coverage
	for _, record := range d.records {
		custodianCounts.Add(record.getOrdinaryColumns(), 1)
	}
	for column, count := range custodianCounts {
		d.custodians[column] = slices.Grow(d.custodians[column], count)
	}
	for index, record := range d.records {
		d.prefixes[index] = getPrefix(record.NodeID)
		if record.IsPublisher {
			d.publishers = append(d.publishers, record)
		} else if record.isFullCustodyMember() {
			d.fullCustody = append(d.fullCustody, record)
		}
		if record.isAboveMinimum() {
			d.aboveMinimum = append(d.aboveMinimum, record)
		}
		if !record.CanVote() {
			d.nonVoters = append(d.nonVoters, record)
		}
		if record.isReduced() {
			d.reduced = append(d.reduced, record)
		}
		for column := range record.getOrdinaryColumns().All() {
			d.custodians[column] = append(d.custodians[column], record)
		}
	}
	d.indexRates()
	return d
}

func compareNodeIDs(a, b *Record) int { return a.NodeID.Compare(b.NodeID) }

func getPrefix(id identity.NodeID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// getOrdinaryColumns returns the columns whose ListCustodians has r, which may be nil.
func (r *Record) getOrdinaryColumns() round.ColumnSet {
	if r == nil || r.IsPublisher || r.IsFullCustody() {
		return round.ColumnSet{}
	}
	return r.Columns
}

func (r *Record) isFullCustodyMember() bool { return !r.IsPublisher && r.IsFullCustody() }

func (r *Record) isReduced() bool { return !r.IsPublisher && len(r.Custody) > 1 }

func (r *Record) isAboveMinimum() bool {
	return r.IsPublisher || r.Columns.Len() != custody.MinGroupCount || !slices.Equal(r.Custody, minimalHistory)
}

// findIndex returns the index that the record of id has, or would have.
func (d *Directory) findIndex(id identity.NodeID) (index int, isFound bool) {
	prefix := getPrefix(id)
	index, _ = slices.BinarySearch(d.prefixes, prefix)
	for ; index < len(d.prefixes) && d.prefixes[index] == prefix; index++ {
		if order := d.records[index].NodeID.Compare(id); order >= 0 {
			return index, order == 0
		}
	}
	return index, false
}

// GetRecord returns a member's record, or nil.
func (d *Directory) GetRecord(id identity.NodeID) *Record {
	if index, isFound := d.findIndex(id); isFound {
		return d.records[index]
	}
	return nil
}

// FindRecordByPrefix returns the first record whose node ID starts with the big-endian prefix, or nil.
func (d *Directory) FindRecordByPrefix(prefix uint64) *Record {
	if index, isFound := slices.BinarySearch(d.prefixes, prefix); isFound {
		return d.records[index]
	}
	return nil
}

// GetRegistry returns the registry of WithRegistry, or nil.
func (d *Directory) GetRegistry() *Registry { return d.registry }

// ListRecords returns every record.
func (d *Directory) ListRecords() []*Record { return d.records }

// ListPrefixes returns the first 8 bytes, big-endian, of each node ID of ListRecords. A scan of
// these is ten times as fast as one of the records.
func (d *Directory) ListPrefixes() []uint64 { return d.prefixes }

// ListCustodians returns the members that advertise column for new rounds,
// without the full-custody nodes and the publisher.
func (d *Directory) ListCustodians(column int) []*Record { return d.custodians[column] }

// ListFullCustody returns the full-custody nodes, without the publisher.
func (d *Directory) ListFullCustody() []*Record { return d.fullCustody }

// ListPublishers returns the active publisher and its standbys.
func (d *Directory) ListPublishers() []*Record { return d.publishers }

// ListNonVoters returns the records for which CanVote is false.
func (d *Directory) ListNonVoters() []*Record { return d.nonVoters }

// ListReduced returns the members, without the publishers, that advertise more for old rounds than for new ones.
func (d *Directory) ListReduced() []*Record { return d.reduced }

// GetPublisher returns the record of one of the publishers, or nil.
func (d *Directory) GetPublisher() *Record {
	if len(d.publishers) == 0 {
		return nil
	}
	return d.publishers[0]
}

// ListAboveMinimum returns the publishers, and the members that advertise more than the minimum for some round.
func (d *Directory) ListAboveMinimum() []*Record { return d.aboveMinimum }
