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
	receipts map[identity.NodeID]*wire.Receipt
}

func (q *voterQuorum) addRound(id round.ID) {
	q.released = core.AppendBounded(q.released, core.MaxUncertifiedRounds, id)
}

// addReceipt checks no signature, because the session authenticates sender.
func (q *voterQuorum) addReceipt(sender identity.NodeID, id round.ID, receipt *wire.Receipt) {
	if q.committee.HasSeat(sender) && id.Number >= q.receipts[sender].GetRound() && slices.Contains(q.released, id) {
		q.receipts[sender] = receipt
	}
}

// compareDirectory bounds the custodians of any column that only the sender of receipt knows.
// isBounded is false if it has a newer registry, which may have replaced members.
func (q *voterQuorum) compareDirectory(receipt *wire.Receipt) (unknownCount int, isBounded bool) {
	unknownCount = max(0, int(receipt.AdvertisedColumnCount)-q.context.Directory.CountAdvertisedColumns())
	return unknownCount, receipt.RegistryVersion <= q.membership.GetRegistry().GetHead().Version
}

// countUnknownCustodians returns the lowest bound of compareDirectory that holds for a quorum of the
// voters with a receipt for round number or a later one. hasQuorum is false if there is no such quorum.
// No receipt counts for a round in a closed gap.
func (q *voterQuorum) countUnknownCustodians(number round.Number) (unknownCount int, hasQuorum bool) {
	if !retention.GetAdmission(q.context).AllowsSeal(number) {
		return 0, false
	}
	voters := q.committee.ListVoters(q.context.Directory)
	var counts []int
	for _, id := range voters {
		if receipt := q.receipts[id]; receipt != nil && receipt.Round >= number {
			if count, isBounded := q.compareDirectory(receipt); isBounded {
				counts = append(counts, count)
			}
		}
	}
	quorum := membership.GetQuorum(len(voters))
	if len(counts) < quorum {
		return 0, false
	}
	slices.Sort(counts)
	return counts[quorum-1], true
}

// listVotersAhead returns the voters whose last receipt shows a newer registry or more custodians.
func (q *voterQuorum) listVotersAhead() (voters []identity.NodeID) {
	for _, id := range q.committee.Seats {
		if receipt := q.receipts[id]; receipt != nil {
			if count, isBounded := q.compareDirectory(receipt); count > 0 || !isBounded {
				voters = append(voters, id)
			}
		}
	}
	return voters
}

// renewReceipts asks the voters that seem ahead again, since they may only have missed a removal.
func (q *voterQuorum) renewReceipts() {
	for _, id := range q.listVotersAhead() {
		q.context.Send(id, &wire.ReceiptRequest{Rounds: []round.Number{q.receipts[id].Round}})
	}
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
