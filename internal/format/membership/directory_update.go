package membership

import (
	"iter"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// recordChange replaces the record of one member. previous is nil for an addition, and next for a removal.
type recordChange struct {
	id             identity.NodeID
	previous, next *Record
}

// WithRecords returns d with each of records in place of its member's record. Of two
// records of one member, the later one counts. Lists without a change are shared with d.
func (d *Directory) WithRecords(records []*Record) *Directory {
	records = slices.Clone(records)
	slices.Reverse(records)
	slices.SortStableFunc(records, compareNodeIDs)
	var changes []recordChange
	for _, record := range slices.CompactFunc(records, func(a, b *Record) bool { return a.NodeID == b.NodeID }) {
		if d.registry != nil && record.GetUnlimited().isAboveMinimum() {
			member, _ := d.registry.GetMember(record.NodeID)
			record = record.ApplyLimit(member.GetConsentedCount())
		}
		changes = append(changes, recordChange{record.NodeID, d.GetRecord(record.NodeID), record})
	}
	return d.applyChanges(changes)
}

// WithRegistry returns d without the records of nodes that registry lacks. The others, and
// those that are added later, show only the custody to which registry consents.
func (d *Directory) WithRegistry(registry *Registry) *Directory {
	var changes []recordChange
	cursor := registry.newCursor()
	for _, record := range d.records {
		if member, isMember := cursor.getMember(record.NodeID); !isMember {
			changes = append(changes, recordChange{id: record.NodeID, previous: record})
		} else if limited := record.ApplyLimit(member.GetConsentedCount()); limited != record {
			changes = append(changes, recordChange{record.NodeID, record, limited})
		}
	}
	next := *d.applyChanges(changes)
	next.registry = registry
	return &next
}

// ListChanges yields each member's record in previous and in d if they are not the same
// value, in the order of the node IDs. One of the two is nil for an addition or a removal.
// It reads no record that both directories share.
func (d *Directory) ListChanges(previous *Directory) iter.Seq2[*Record, *Record] {
	return func(yield func(previous, next *Record) bool) {
		for olds, news := previous.records, d.records; len(olds)+len(news) > 0; {
			var oldRecord, newRecord *Record
			switch {
			case len(olds) > 0 && len(news) > 0 && (olds[0] == news[0] || olds[0].NodeID == news[0].NodeID):
				oldRecord, newRecord, olds, news = olds[0], news[0], olds[1:], news[1:]
			case len(news) == 0 || len(olds) > 0 && compareNodeIDs(olds[0], news[0]) < 0:
				oldRecord, olds = olds[0], olds[1:]
			default:
				newRecord, news = news[0], news[1:]
			}
			if oldRecord != newRecord && !yield(oldRecord, newRecord) {
				return
			}
		}
	}
}

// applyChanges takes changes in the order of their node IDs.
func (d *Directory) applyChanges(changes []recordChange) *Directory {
	if len(changes) == 0 {
		return d
	}
	next := &Directory{
		records: make([]*Record, 0, len(d.records)+len(changes)), prefixes: d.prefixes, registry: d.registry, derived: &sync.Map{},
		fullCustody:  applyToList(d.fullCustody, changes, (*Record).isFullCustodyMember),
		publishers:   applyToList(d.publishers, changes, func(record *Record) bool { return record.IsPublisher }),
		nonVoters:    applyToList(d.nonVoters, changes, func(record *Record) bool { return !record.CanVote() }),
		reduced:      applyToList(d.reduced, changes, (*Record).isReduced),
		aboveMinimum: applyToList(d.aboveMinimum, changes, (*Record).isAboveMinimum),
	}
	var changesByColumn [round.ColumnCount][]recordChange
	copiedCount := 0
	for _, change := range changes {
		index, isFound := d.findIndex(change.id)
		next.records = append(next.records, d.records[copiedCount:index]...)
		if copiedCount = index; isFound {
			copiedCount++
		}
		if change.next != nil {
			next.records = append(next.records, change.next)
		}
		for column := range change.previous.getOrdinaryColumns().Union(change.next.getOrdinaryColumns()).All() {
			changesByColumn[column] = append(changesByColumn[column], change)
		}
	}
	next.records = slices.Clip(append(next.records, d.records[copiedCount:]...))
	if slices.ContainsFunc(changes, func(change recordChange) bool { return change.previous == nil || change.next == nil }) {
		next.prefixes = make([]uint64, len(next.records))
		for index, record := range next.records {
			next.prefixes[index] = getPrefix(record.NodeID)
		}
	}
	for column, columnChanges := range changesByColumn {
		next.custodians[column] = applyToList(d.custodians[column], columnChanges, func(record *Record) bool {
			return record.getOrdinaryColumns().Has(column)
		})
	}
	next.indexRates()
	return next
}

// applyToList returns the records for which isListed is true after changes, given list, those before.
func applyToList(list []*Record, changes []recordChange, isListed func(*Record) bool) []*Record {
	var updated []*Record
	for _, change := range changes {
		wasListed, willBeListed := change.previous != nil && isListed(change.previous), change.next != nil && isListed(change.next)
		if !wasListed && !willBeListed {
			continue
		}
		if updated == nil {
			updated = make([]*Record, 0, len(list)+min(len(changes), len(list)+1))
		}
		index, _ := slices.BinarySearchFunc(list, change.id, func(record *Record, id identity.NodeID) int { return record.NodeID.Compare(id) })
		if updated, list = append(updated, list[:index]...), list[index:]; wasListed {
			list = list[1:]
		}
		if willBeListed {
			updated = append(updated, change.next)
		}
	}
	if updated == nil {
		return list
	}
	return slices.Clip(append(updated, list...))
}
