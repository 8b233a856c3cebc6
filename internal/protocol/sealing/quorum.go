package sealing

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/retention"
)

// voterQuorum tracks the receipts of one term. Every election and key rotation intersects a quorum,
// so a round stays in the chain once a quorum has sent receipts for it or its descendants.
// Those receipts also describe the voters' directories at a time after the round's release.
type voterQuorum struct {
	context    *core.Context
	membership Membership
	committee  *membership.Committee
	// released holds the newest rounds of the term.
	released []round.ID
	// receipts holds each voter's last message for the highest of those rounds.
	receipts map[identity.NodeID]*voterReceipt
}

// voterReceipt is a receipt, with the comparison of its sender's directory and the publisher's.
type voterReceipt struct {
	*wire.Receipt
	// unknown and isComplete are the results of ListUnknownCustody of directory.
	directory  *membership.Directory
	unknown    []membership.CustodyEntry
	isComplete bool
}

// unknownCustody is what a quorum of the voters knows beyond the publisher's directory: the number
// of members with a record or a higher count that it lacks, and the sum of their further columns.
type unknownCustody struct{ memberCount, columnCount int }

func (q *voterQuorum) addRound(id round.ID) {
	q.released = core.AppendBounded(q.released, core.MaxUncertifiedRounds, id)
}

// addReceipt checks no signature, because the session authenticates sender.
func (q *voterQuorum) addReceipt(sender identity.NodeID, id round.ID, receipt *wire.Receipt) {
	earlier := q.receipts[sender]
	if !q.committee.HasSeat(sender) || earlier != nil && id.Number < earlier.Round || !slices.Contains(q.released, id) {
		return
	}
	added := &voterReceipt{Receipt: receipt}
	q.compareDirectory(added)
	isRepeat := earlier != nil && id.Number == earlier.Round
	if added.isComplete || len(receipt.CustodySketch) > 0 || !isRepeat {
		q.receipts[sender] = added
	}
	// The sketch grows with each such request, so a round causes at most two.
	hasGrown := !isRepeat || len(receipt.CustodySketch) > len(earlier.CustodySketch)
	if !added.isComplete && hasGrown && len(receipt.CustodySketch) < membership.LargeSketch.GetBytes() {
		q.renewReceipt(sender)
	}
}

// compareDirectory returns the custody that only the sender of receipt knows. isBounded is false if
// receipt does not show that, or if its sender has a newer registry, which may have replaced members.
func (q *voterQuorum) compareDirectory(receipt *voterReceipt) (unknown []membership.CustodyEntry, isBounded bool) {
	if directory := q.context.Directory; receipt.directory != directory {
		if receipt.directory = directory; receipt.isComplete {
			receipt.unknown = directory.SelectUnknownCustody(receipt.unknown)
		} else {
			receipt.unknown, receipt.isComplete = directory.ListUnknownCustody(receipt.CustodyDigest, receipt.CustodySketch)
		}
	}
	return receipt.unknown, receipt.isComplete && receipt.RegistryVersion <= q.membership.GetRegistry().GetHead().Version
}

// countUnknownCustody considers the voters with a receipt for round number or a later one, and takes the
// quorum of those that know the least. hasQuorum is false if there is none. No receipt counts for a round in a closed gap.
func (q *voterQuorum) countUnknownCustody(number round.Number) (total unknownCustody, hasQuorum bool) {
	if !retention.GetAdmission(q.context).AllowsSeal(number) {
		return total, false
	}
	voters := q.committee.ListVoters(q.context.Directory)
	var lists [][]membership.CustodyEntry
	for _, id := range voters {
		if receipt := q.receipts[id]; receipt != nil && receipt.Round >= number {
			if unknown, isBounded := q.compareDirectory(receipt); isBounded {
				lists = append(lists, unknown)
			}
		}
	}
	quorum := membership.GetQuorum(len(voters))
	if len(lists) < quorum {
		return total, false
	}
	slices.SortStableFunc(lists, func(a, b []membership.CustodyEntry) int { return len(a) - len(b) })
	columnCounts := map[uint64]int{}
	for _, entry := range slices.Concat(lists[:quorum]...) {
		columnCounts[entry.GetPrefix()] = max(columnCounts[entry.GetPrefix()], q.context.Directory.CountUnknownColumns(entry))
	}
	for _, columnCount := range columnCounts {
		total.memberCount, total.columnCount = total.memberCount+1, total.columnCount+columnCount
	}
	return total, true
}

// listVotersAhead returns the voters whose last receipt shows a newer registry, or may show more custodians.
func (q *voterQuorum) listVotersAhead() (voters []identity.NodeID) {
	for _, id := range q.committee.Seats {
		if receipt := q.receipts[id]; receipt != nil {
			if unknown, isBounded := q.compareDirectory(receipt); len(unknown) > 0 || !isBounded {
				voters = append(voters, id)
			}
		}
	}
	return voters
}

// renewReceipts asks the voters that seem ahead again, since they may only have been behind or missed a removal.
func (q *voterQuorum) renewReceipts() {
	for _, id := range q.listVotersAhead() {
		q.renewReceipt(id)
	}
}

func (q *voterQuorum) renewReceipt(voter identity.NodeID) {
	receipt, size := q.receipts[voter], membership.SmallSketch
	if !receipt.isComplete && len(receipt.CustodySketch) > 0 {
		size = membership.LargeSketch
	}
	q.context.Send(voter, &wire.ReceiptRequest{Rounds: []round.Number{receipt.Round}, SketchSize: uint32(size)})
}

// getHeardTime returns the latest time since which a quorum of connected voters has sent messages, or 0.
func (q *voterQuorum) getHeardTime() time.Duration {
	voters := q.committee.ListVoters(q.context.Directory)
	var times []time.Duration
	for _, id := range voters {
		if peer := q.context.Peers.Get(id); peer != nil {
			times = append(times, peer.HeardAt)
		}
	}
	slices.Sort(times)
	if index := len(times) - membership.GetQuorum(len(voters)); index >= 0 {
		return times[index]
	}
	return 0
}
