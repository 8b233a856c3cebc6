package certificate

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// MinHolderCount is the least number of ordinary members that retain a
// certificate, if the network has that many.
const MinHolderCount = 8

// minSourceCount covers the members that stand in for holders which are down at the release.
const minSourceCount = 4 * MinHolderCount

// ListHolders returns the ordinary custodians of column number mod 128, and of as
// many following columns as it takes to reach minCount members. A certificate is
// thereby as durable as a column.
func ListHolders(directory *membership.Directory, number round.Number, minCount int) (holders []*membership.Record) {
	for offset := uint64(0); offset < round.ColumnCount && len(holders) < minCount; offset++ {
		earlier := holders
		for _, record := range directory.ListCustodians(int((number + offset) % round.ColumnCount)) {
			if !slices.Contains(earlier, record) {
				holders = append(holders, record)
			}
		}
	}
	return holders
}

// ListSources returns every node that may have a round's certificate: at
// first only a few of the holders do, and the publisher may die before the others
// have fetched it. Holders and full-custody nodes come first, in the order of shuffle.
func ListSources(directory *membership.Directory, number round.Number, shuffle func(count int, swap func(i, j int))) (sources []*membership.Record, holderCount int) {
	holders := ListHolders(directory, number, MinHolderCount)
	sources = slices.Concat(holders, directory.ListFullCustody())
	shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	sources = append(sources, directory.ListPublishers()...)
	return slices.Concat(sources, ListHolders(directory, number, minSourceCount)[len(holders):]), len(sources)
}

// IsHolder reports whether a node must retain the certificate of a round.
// Publishers and full-custody nodes retain all.
func IsHolder(directory *membership.Directory, id identity.NodeID, number round.Number) bool {
	record, column := directory.GetRecord(id), int(number%round.ColumnCount)
	if record == nil {
		return false
	}
	return record.Columns.Has(column) ||
		len(directory.ListCustodians(column)) < MinHolderCount && slices.Contains(ListHolders(directory, number, MinHolderCount), record)
}

// GetHeldResidues returns the round numbers, modulo round.ColumnCount, for which IsHolder is true.
func GetHeldResidues(directory *membership.Directory, id identity.NodeID) (residues round.ColumnSet) {
	for residue := range round.ColumnCount {
		if IsHolder(directory, id, round.Number(residue)) {
			residues.Add(residue)
		}
	}
	return residues
}
