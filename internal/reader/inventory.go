package reader

import (
	"context"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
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

// inventory combines the members' claims for consecutive rounds. A claim may be false, so
// it is an upper bound on what the members that answered can supply.
type inventory struct {
	first round.Number
	// mutex guards the elements of rounds while members are asked.
	mutex  sync.Mutex
	rounds []columnClaims
}

// findUnsaturated returns the indexes [start, end) of the next request, from index on.
func (v *inventory) findUnsaturated(index int) (start, end int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for start = index; start < len(v.rounds) && v.rounds[start].isSaturated(); {
		start++
	}
	for end = min(len(v.rounds), start+wire.MaxInventoryRounds); end > start && v.rounds[end-1].isSaturated(); {
		end--
	}
	return start, end
}

// readInventory adds the claims of a live member. One that sends none, as an earlier
// version does, counts with what it advertises.
func (r *Reader) readInventory(ctx context.Context, member *membership.Record, combined *inventory) {
	isAnswering := true
	for start, end := combined.findUnsaturated(0); start < end; start, end = combined.findUnsaturated(end) {
		first := combined.first + uint64(start)
		var claimed []round.ColumnSet
		if isAnswering {
			claimed = r.readInventoryPage(ctx, member, first, end-start)
			isAnswering = len(claimed) == end-start
		}
		columns := member.GetColumns(first)
		combined.mutex.Lock()
		for index := start; index < end; index++ {
			if isAnswering {
				columns = claimed[index-start]
			}
			combined.rounds[index].addClaim(columns)
		}
		combined.mutex.Unlock()
	}
}

// readInventoryPage returns nil unless member answers.
func (r *Reader) readInventoryPage(ctx context.Context, member *membership.Record, first round.Number, count int) []round.ColumnSet {
	ctx, cancel := r.withTimeout(ctx, r.timeout, "no reply")
	defer cancel()
	message, _ := r.requestIfCapable(ctx, member, wire.CapabilityCheckpoints, func(requestID uint64) wire.Control {
		return &wire.InventoryRequest{RequestId: requestID, FirstRound: first, RoundCount: uint32(count)}
	})
	reply, _ := message.(*wire.InventoryReply)
	return reply.ListRounds()
}
