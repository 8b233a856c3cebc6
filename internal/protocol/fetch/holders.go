package fetch

import (
	"math"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// A column is tried at maxCustodianTries nodes, then at maxFullTries further
	// full-custody nodes. Temporary custodians take the tries of unreachable custodians.
	maxCustodianTries = 4
	maxFullTries      = 2
	// A constrained member first tries this many connected holders, because a handshake costs it more than a wait.
	maxConnectedTries = 2
	// maxPublisherDialers is about how many members of a large network dial the
	// publisher for a round that nobody else has.
	maxPublisherDialers = 256
)

// listCustodians returns the nodes, other than publishers, that advertise column for a round.
func listCustodians(directory *membership.Directory, number round.Number, column int) []*membership.Record {
	custodians := slices.Concat(directory.ListCustodians(column), directory.ListFullCustody())
	for _, record := range directory.ListReduced() {
		if !record.Columns.Has(column) && record.GetColumns(number).Has(column) {
			custodians = append(custodians, record)
		}
	}
	return custodians
}

// GetHeldColumns returns those of columns that record may store for the rounds from first on.
func (e *Engine) GetHeldColumns(record *membership.Record, first round.Number, columns round.ColumnSet) round.ColumnSet {
	held := columns.Intersect(record.GetColumns(first))
	for column := range columns.Subtract(held).All() {
		if assignment.IsTemporaryCustodian(e.context.Directory, record, column) {
			held.Add(column)
		}
	}
	return held
}

// listHolders returns the default sources of a column. The publisher comes last,
// which leaves its uplink to new rounds.
func (e *Engine) listHolders(number round.Number, column int, mayDialPublisher bool) Sources {
	var directory *membership.Directory
	var custodians []*membership.Record
	var listTemporary func() []*membership.Record
	return func(yield func([]*membership.Record, int) bool) {
		if current := e.context.Directory; directory != current {
			directory, custodians = current, listCustodians(current, number, column)
			listTemporary = sync.OnceValue(func() []*membership.Record { return assignment.ListTemporaryCustodians(current, column) })
		}
		if e.context.IsSelfConstrained() && !yield(e.listConnected(custodians), maxConnectedTries) {
			return
		}
		if yield(custodians, maxCustodianTries) && yield(listTemporary(), maxCustodianTries) &&
			yield(directory.ListFullCustody(), maxCustodianTries+maxFullTries) {
			yield(slices.DeleteFunc(slices.Clone(directory.ListPublishers()), func(record *membership.Record) bool {
				return !mayDialPublisher && e.context.Peers.Get(record.NodeID) == nil
			}), math.MaxInt)
		}
	}
}

// listConnected returns the connected ones among custodians and the publishers.
func (e *Engine) listConnected(custodians []*membership.Record) []*membership.Record {
	holders := slices.Concat(custodians, e.context.Directory.ListPublishers())
	return slices.DeleteFunc(holders, func(r *membership.Record) bool { return e.context.Peers.Get(r.NodeID) == nil })
}

func (e *Engine) drawPublisherDial() bool {
	return e.context.Random.IntN(len(e.context.Directory.ListRecords())+1) < maxPublisherDialers ||
		e.context.Custody.GetCount(e.context.NewestRound) == round.ColumnCount
}

// DialHolders widens the search for columns that the connected nodes lack. It dials one more
// custodian of any of them, and a temporary custodian of one that has few connected custodians.
func (e *Engine) DialHolders(number round.Number, columns round.ColumnSet) {
	directory, peers := e.context.Directory, e.context.Peers
	dialOne := func(records []*membership.Record) {
		var found candidates
		e.addUnconnected(&found, records, nil)
		if found.lost != nil {
			found.dialable = append(found.dialable, found.lost)
		}
		if len(found.dialable) > 0 && e.trySpendDial() {
			peers.Connect(found.dialable[e.context.Random.IntN(len(found.dialable))])
		}
	}
	dialOne(listCustodians(directory, number, columns.List()[e.context.Random.IntN(columns.Len())]))
	thinColumns := slices.DeleteFunc(columns.List(), func(column int) bool {
		return e.hasResponsiveMembers(listCustodians(directory, number, column), maxCustodianTries/2)
	})
	if len(thinColumns) > 0 {
		dialOne(assignment.ListTemporaryCustodians(directory, thinColumns[e.context.Random.IntN(len(thinColumns))]))
	}
	if e.drawPublisherDial() {
		dialOne(directory.ListPublishers())
	}
}

// hasResponsiveMembers reports whether minCount of records without full custody are connected and responsive.
func (e *Engine) hasResponsiveMembers(records []*membership.Record, minCount int) bool {
	for _, record := range records {
		if peer := e.context.Peers.Get(record.NodeID); peer != nil && e.IsResponsive(peer) && !record.IsFullCustody() {
			if minCount--; minCount == 0 {
				return true
			}
		}
	}
	return false
}
