package reader

import (
	"context"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// enoughClaimCount claims for each column of a round end the requests for that round.
const enoughClaimCount = 3

// columnClaims holds, at index i, the columns of one round that more than i members claim to store.
type columnClaims [enoughClaimCount]round.ColumnSet

func (c *columnClaims) addClaim(columns round.ColumnSet) {
	for index, claimed := range c {
		c[index], columns = claimed.Union(columns), claimed.Intersect(columns)
	}
}

func (c *columnClaims) isSaturated() bool { return c[enoughClaimCount-1] == round.AllColumns() }

// isDeficient reports whether the claimed columns are too few for recovery.
func (c *columnClaims) isDeficient() bool { return c[0].Len() < round.DataColumnCount }

// isThin reports whether recovery depends on columns that have fewer than enoughClaimCount claims.
func (c *columnClaims) isThin() bool { return c[enoughClaimCount-1].Len() < round.DataColumnCount }

// dependsOnOneClaim reports whether recovery depends on columns that only one member claims.
func (c *columnClaims) dependsOnOneClaim() bool { return c[1].Len() < round.DataColumnCount }

// inventory combines the members' claims for some rounds. A claim may be false, so
// it is an upper bound on what the members that answered can supply.
type inventory struct {
	// numbers is ascending, and has the round of each element of rounds.
	numbers []round.Number
	// mutex guards the elements of rounds while members are asked.
	mutex  sync.Mutex
	rounds []columnClaims
}

// findIndex returns the index of the first round from number on.
func (v *inventory) findIndex(number round.Number) int {
	index, _ := slices.BinarySearch(v.numbers, number)
	return index
}

func (v *inventory) getClaims(number round.Number) *columnClaims {
	return &v.rounds[v.findIndex(number)]
}

// listPages divides the rounds up to last into runs whose headers one request covers.
func (v *inventory) listPages(last round.Number) (pages [][]round.Number) {
	for start, end := 0, 0; start < len(v.numbers) && v.numbers[start] <= last; start = end {
		end = v.findIndex(min(v.numbers[start]+wire.MaxRoundsPerRequest, last+1))
		pages = append(pages, v.numbers[start:end])
	}
	return pages
}

// findUnsaturated returns the indexes [start, end) of the next request, from index on.
func (v *inventory) findUnsaturated(index int) (start, end int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for start = index; start < len(v.rounds) && v.rounds[start].isSaturated(); {
		start++
	}
	if start == len(v.rounds) {
		return start, start
	}
	for end = v.findIndex(v.numbers[start] + wire.MaxInventoryRounds); end > start && v.rounds[end-1].isSaturated(); {
		end--
	}
	return start, end
}

// addClaims adds the columns that getColumns returns for each round with an index in [start, end).
func (v *inventory) addClaims(start, end int, getColumns func(round.Number) round.ColumnSet) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for index := start; index < end; index++ {
		v.rounds[index].addClaim(getColumns(v.numbers[index]))
	}
}

// addAdvertisedClaims counts a live member with what it advertises, from index on. It is
// for a member that has not sent its whole inventory.
func (v *inventory) addAdvertisedClaims(member *membership.Record, index int) {
	for start, end := v.findUnsaturated(index); start < end; start, end = v.findUnsaturated(end) {
		columns := member.GetColumns(v.numbers[start])
		v.addClaims(start, end, func(round.Number) round.ColumnSet { return columns })
	}
}

// readInventory adds the claims of a live member from index on, and returns the first index that lacks them.
func (r *Reader) readInventory(ctx context.Context, member *membership.Record, combined *inventory, index int) (next int, hasAnswered bool) {
	for start, end := combined.findUnsaturated(index); start < end; start, end = combined.findUnsaturated(end) {
		first := combined.numbers[start]
		count := int(combined.numbers[end-1]-first) + 1
		claimed, err := r.readInventoryPage(ctx, member, first, count)
		if len(claimed) != count {
			return start, !isUnanswered(err)
		}
		combined.addClaims(start, end, func(number round.Number) round.ColumnSet { return claimed[number-first] })
	}
	return len(combined.rounds), true
}

func (r *Reader) readInventoryPage(ctx context.Context, member *membership.Record, first round.Number, count int) ([]round.ColumnSet, error) {
	ctx, cancel := r.withTimeout(ctx, r.timeout, "no reply")
	defer cancel()
	reply, err := remote.RequestInventory(ctx, r.Connect(member), first, count)
	return reply.ListRounds(), err
}
