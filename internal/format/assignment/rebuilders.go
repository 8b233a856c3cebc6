package assignment

import (
	"encoding/binary"
	"slices"
	"sort"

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
	getRank := func(record *membership.Record) uint64 {
		return GetRequesterRank(record.NodeID, hash, round.ColumnCount)
	}
	var members []*membership.Record
	for _, record := range directory.ListRecords() {
		rank, isFull := getRank(record), len(members) == rebuilderCount*max(1, stripeCount)
		if record.IsFullCustody() || isFull && rank >= getRank(members[len(members)-1]) {
			continue
		}
		if isFull {
			members = members[:len(members)-1]
		}
		members = slices.Insert(members, sort.Search(len(members), func(index int) bool { return getRank(members[index]) > rank }), record)
	}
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
