package rebuild

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	// candidatesPerStripe is the number of members that may be asked for one stripe.
	candidatesPerStripe = 8
	// requestersPerColumn custodians of a missing column ask for its stripes, so
	// that a rebuilder's load does not grow with the network.
	requestersPerColumn = 2
)

// ranking is the top of one round's rendezvous order of the members.
type ranking struct {
	id        round.ID
	directory *membership.Directory
	members   []*membership.Record
}

// getScore is the rendezvous weight of a node for a round and a salt. The
// inputs are SHA-256 digests, so the SplitMix64 finalizer mixes them enough.
func getScore(id identity.NodeID, hash round.Hash, salt int) uint64 {
	score := binary.LittleEndian.Uint64(id[:]) ^ binary.LittleEndian.Uint64(hash[:]) + uint64(salt)*0x9e3779b97f4a7c15
	score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
	score = (score ^ score>>27) * 0x94d049bb133111eb
	return score ^ score>>31
}

// rankMembers returns the candidates of all stripes of a round. Candidate k of
// stripe s has index s + k*stripeCount, modulo the length.
func (r *Rebuilder) rankMembers(header *round.Header) []*membership.Record {
	directory := r.context.Directory
	if r.ranking.id == header.ID && r.ranking.directory == directory {
		return r.ranking.members
	}
	members := slices.DeleteFunc(slices.Clone(directory.ListRecords()), (*membership.Record).IsFullCustody)
	slices.SortStableFunc(members, func(a, b *membership.Record) int {
		return cmp.Compare(getScore(a.NodeID, header.Hash, round.ColumnCount), getScore(b.NodeID, header.Hash, round.ColumnCount))
	})
	members = slices.Clone(members[:min(len(members), candidatesPerStripe*r.context.Config.CountStripes(header.RowCount()))])
	r.ranking = ranking{id: header.ID, directory: directory, members: members}
	return members
}

// SelectRequestedColumns returns those of this node's missing custody columns
// whose stripes it should ask for. After the first attempt about one further
// custodian per column joins in, in case the chosen ones are down.
func (r *Rebuilder) SelectRequestedColumns(header *round.Header, missing round.ColumnSet, attempt int) round.ColumnSet {
	var selected round.ColumnSet
	for column := range missing.All() {
		ownScore, rank := getScore(r.context.Config.NodeID, header.Hash, column), 0
		custodians := r.context.Directory.ListCustodians(column)
		for _, record := range custodians {
			if getScore(record.NodeID, header.Hash, column) < ownScore &&
				r.context.Peers.IsReachable(record.NodeID) && !r.context.Peers.HasFailedDial(record.NodeID) {
				rank++
			}
		}
		if rank < requestersPerColumn || attempt > 0 && r.context.Random.IntN(len(custodians)) < requestersPerColumn {
			selected.Add(column)
		}
	}
	return selected
}
