package rebuild

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// Up to maxStripeTries of a stripe's candidates are asked in one attempt.
	maxStripeTries = 8
	// attemptsPerCandidate attempts start with the same candidate. Later ones start
	// with the next, in case a rebuilder only pretends to lack the data.
	attemptsPerCandidate = 3
	// requestersPerColumn custodians of a missing column ask for its stripes, so
	// that a rebuilder's load does not grow with the network.
	requestersPerColumn = 2
)

// ListCandidates returns each stripe's rebuilder and substitutes, in the order of an attempt.
func (r *Rebuilder) ListCandidates(header *round.Header, attempt int) [][]*membership.Record {
	stripes := assignment.ListRebuilders(r.context.Directory, header.Hash, r.context.Config.CountStripes(header.RowCount()))
	for stripe, candidates := range stripes {
		// The 64 requests for a stripe would fill a constrained member's uplink for seconds.
		constrained := slices.DeleteFunc(slices.Clone(candidates), func(record *membership.Record) bool { return !r.context.IsConstrained(record) })
		candidates = append(slices.DeleteFunc(candidates, r.context.IsConstrained), constrained...)
		first := attempt / attemptsPerCandidate % max(1, min(maxStripeTries, len(candidates)))
		stripes[stripe] = slices.Concat(candidates[first:], candidates[:first])
	}
	return stripes
}

// SelectColumns returns those of this node's missing custody columns whose stripes it
// should ask for. After the first attempt about two further custodians per column
// join in, in case the chosen ones are down.
func (r *Rebuilder) SelectColumns(header *round.Header, missing round.ColumnSet, attempt int) (selected round.ColumnSet) {
	for column := range missing.All() {
		ownScore, rank := assignment.GetRequesterRank(r.context.Config.NodeID, header.Hash, column), 0
		custodians := r.context.Directory.ListCustodians(column)
		for _, record := range custodians {
			if assignment.GetRequesterRank(record.NodeID, header.Hash, column) < ownScore &&
				r.context.Peers.IsReachable(record.NodeID) && !r.context.Peers.HasFailedDial(record.NodeID) {
				rank++
			}
		}
		if rank < requestersPerColumn || attempt > 0 && r.context.Random.IntN(max(1, len(custodians))) < requestersPerColumn {
			selected.Add(column)
		}
	}
	return selected
}
