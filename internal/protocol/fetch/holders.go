package fetch

import (
	"math"
	"slices"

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

// holderIndex caches what would take a scan of the directory.
type holderIndex struct {
	directory *membership.Directory
	temporary map[int][]*membership.Record
}

func (e *Engine) getHolderIndex() *holderIndex {
	index := &e.holders
	if index.directory != e.context.Directory {
		*index = holderIndex{directory: e.context.Directory, temporary: map[int][]*membership.Record{}}
	}
	return index
}

func (h *holderIndex) listCustodians(number round.Number, column int) []*membership.Record {
	custodians := slices.Concat(h.directory.ListCustodians(column), h.directory.ListFullCustody())
	for _, record := range h.directory.ListReduced() {
		if !record.Columns.Has(column) && record.GetColumns(number).Has(column) {
			custodians = append(custodians, record)
		}
	}
	return custodians
}

func (h *holderIndex) listTemporaryCustodians(column int) []*membership.Record {
	if _, isCached := h.temporary[column]; !isCached {
		h.temporary[column] = assignment.ListTemporaryCustodians(h.directory, column)
	}
	return h.temporary[column]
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
	return func(yield func([]*membership.Record, int) bool) {
		index := e.getHolderIndex()
		if directory != index.directory {
			directory, custodians = index.directory, index.listCustodians(number, column)
		}
		if e.context.IsSelfConstrained() && !yield(e.listConnected(custodians), maxConnectedTries) {
			return
		}
		if yield(custodians, maxCustodianTries) && yield(index.listTemporaryCustodians(column), maxCustodianTries) &&
			yield(directory.ListFullCustody(), maxCustodianTries+maxFullTries) {
			yield(slices.DeleteFunc(slices.Clone(index.directory.ListPublishers()), func(record *membership.Record) bool {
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
	index, peers := e.getHolderIndex(), e.context.Peers
	dialOne := func(records []*membership.Record) {
		var found candidates
		for _, record := range records {
			if peers.Get(record.NodeID) == nil {
				e.addUnconnected(&found, record)
			}
		}
		e.removeConstrained(&found)
		if found.lost != nil {
			found.dialable = append(found.dialable, found.lost)
		}
		if len(found.dialable) > 0 && e.trySpendDial() {
			peers.Connect(found.dialable[e.context.Random.IntN(len(found.dialable))])
		}
	}
	dialOne(index.listCustodians(number, columns.List()[e.context.Random.IntN(columns.Len())]))
	thinColumns := slices.DeleteFunc(columns.List(), func(column int) bool {
		return e.hasResponsiveMembers(index.listCustodians(number, column), maxCustodianTries/2)
	})
	if len(thinColumns) > 0 {
		dialOne(index.listTemporaryCustodians(thinColumns[e.context.Random.IntN(len(thinColumns))]))
	}
	if e.drawPublisherDial() {
		dialOne(index.directory.ListPublishers())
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
