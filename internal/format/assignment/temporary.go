package assignment

import (
	"math"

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
	share := min(maxTemporaryShare, max(minTemporaryShare, minTemporaryCount/float64(len(directory.ListRecords()))))
	return !record.Columns.Has(column) && float64(HashNode(record.NodeID, temporarySalt+uint64(column))) < share*math.MaxUint64
}

// ListTemporaryCustodians returns the records for which IsTemporaryCustodian is true.
func ListTemporaryCustodians(directory *membership.Directory, column int) []*membership.Record {
	var records []*membership.Record
	for _, record := range directory.ListRecords() {
		if IsTemporaryCustodian(directory, record, column) {
			records = append(records, record)
		}
	}
	return records
}
