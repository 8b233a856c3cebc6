// Package custody derives a node's columns from its identity and tracks how
// many columns it advertises for each round.
package custody

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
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
			id[index]++
			if id[index] != 0 {
				break
			}
		}
	}
	return columns
}

// GetStakeGroupCount returns the custody count that stake requires.
func GetStakeGroupCount(stake, stakePerGroup uint64) int {
	return int(min(max(stake/stakePerGroup, MinGroupCount), round.ColumnCount))
}

// GetStorageBytes returns the size of groupCount columns over roundCount rounds
// of rowCount rows, without the store's overhead.
func GetStorageBytes(groupCount int, roundCount uint64, rowCount float64, proofBytes int) int64 {
	return int64(float64(groupCount) * float64(roundCount) * rowCount * float64(round.CellBytes+proofBytes))
}
