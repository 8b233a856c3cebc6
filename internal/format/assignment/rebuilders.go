package assignment

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// rebuilderCount is the number of members that may be asked for one stripe.
const rebuilderCount = 16

// GetRequesterRank orders the custodians that ask for the stripes of a column that
// no node serves. The lowest go first.
func GetRequesterRank(id identity.NodeID, hash round.Hash, column int) uint64 {
	return HashNode(id, binary.LittleEndian.Uint64(hash[:])+uint64(column))
}

// ListRebuilders returns, for each stripe of a round, the member that rebuilds it and
// then its substitutes. The stripes take turns in one ranking, so they share a
// member only in a small network.
func ListRebuilders(directory *membership.Directory, hash round.Hash, stripeCount int) [][]*membership.Record {
	members := slices.DeleteFunc(slices.Clone(directory.ListRecords()), (*membership.Record).IsFullCustody)
	slices.SortFunc(members, func(a, b *membership.Record) int {
		return cmp.Compare(GetRequesterRank(a.NodeID, hash, round.ColumnCount), GetRequesterRank(b.NodeID, hash, round.ColumnCount))
	})
	rebuilders := make([][]*membership.Record, stripeCount)
	for stripe := range rebuilders {
		for index := stripe; len(rebuilders[stripe]) < min(rebuilderCount, len(members)); index += stripeCount {
			for slices.Contains(rebuilders[stripe], members[index%len(members)]) {
				index++
			}
			rebuilders[stripe] = append(rebuilders[stripe], members[index%len(members)])
		}
	}
	return rebuilders
}
