package assignment

import (
	"encoding/binary"
	"math"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

// A column has about minTemporaryCount temporary custodians, or minTemporaryShare
// of all members if that is more, up to maxTemporaryShare.
const (
	minTemporaryCount = 8
	minTemporaryShare = 1.0 / 64
	maxTemporaryShare = 1.0 / 8
)

// IsTemporaryCustodian reports whether record is one of the members that hold
// column, without advertising it, while the column has too few live custodians.
func IsTemporaryCustodian(directory *membership.Directory, record *membership.Record, column int) bool {
	return !record.Columns.Has(column) && isTemporaryRank(record.NodeID, column, getTemporaryShare(directory))
}

func getTemporaryShare(directory *membership.Directory) float64 {
	return min(maxTemporaryShare, max(minTemporaryShare, minTemporaryCount/float64(len(directory.ListRecords()))))
}

func isTemporaryRank(id identity.NodeID, column int, share float64) bool {
	return float64(HashNode(id, temporarySalt+uint64(column))) < share*math.MaxUint64
}

// ListTemporaryCustodians returns the records for which IsTemporaryCustodian is true.
func ListTemporaryCustodians(directory *membership.Directory, column int) (custodians []*membership.Record) {
	records, share := directory.ListRecords(), getTemporaryShare(directory)
	var id identity.NodeID // HashNode reads only the prefix.
	for index, prefix := range directory.ListPrefixes() {
		if binary.BigEndian.PutUint64(id[:], prefix); isTemporaryRank(id, column, share) && !records[index].Columns.Has(column) {
			custodians = append(custodians, records[index])
		}
	}
	return custodians
}
