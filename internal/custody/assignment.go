// Package custody derives a node's columns from its identity and tracks how
// many columns it advertises for each round.
package custody

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// MinGroupCount is the smallest custody count of a member.
const MinGroupCount = 8

// GetColumns is get_custody_groups of the PeerDAS specification, with one
// column per group. A higher groupCount gives a superset.
func GetColumns(id identity.NodeID, groupCount int) round.ColumnSet {
	if groupCount >= round.ColumnCount {
		return round.AllColumns()
	}
	slices.Reverse(id[:]) // The specification hashes the little-endian encoding.
	var columns round.ColumnSet
	for columns.Len() < groupCount {
		digest := sha256.Sum256(id[:])
		columns.Add(int(binary.LittleEndian.Uint64(digest[:]) % round.ColumnCount))
		for index := range id {
			if id[index]++; id[index] != 0 {
				break
			}
		}
	}
	return columns
}
