package assignment_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

var writeVectors = flag.Bool("write-vectors", false, "rewrite testdata/vectors.json")

// appendRecords adds count records, whose key seeds are the SHA-256 of their decimal index.
func appendRecords(records []*membership.Record, count, groupCount int, rate int64) []*membership.Record {
	for range count {
		seed := sha256.Sum256(fmt.Append(nil, len(records)))
		key := ed25519.NewKeyFromSeed(seed[:]).Public().(ed25519.PublicKey)
		records = append(records, membership.NewRecord(key, nil, rate, custody.NewHistory(groupCount)))
	}
	return records
}

func planForest(records []*membership.Record) *assignment.Forest {
	return assignment.NewForest(membership.NewDirectory(records), nil)
}

// listTrees returns the trees that record heads or relays.
func listTrees(forest *assignment.Forest, record *membership.Record) (trees []assignment.Tree) {
	for tree := range assignment.Tree(assignment.TreeCount) {
		if forest.GetHub(tree) == record || !record.IsFullCustody() && record.Columns.Has(tree.GetColumn()) && forest.IsRelay(record, tree) {
			trees = append(trees, tree)
		}
	}
	return trees
}

func TestAFurtherHubMovesAboutItsOwnShare(t *testing.T) {
	records := appendRecords(nil, 41, round.ColumnCount, 1e9)
	before, after := planForest(records[:40]), planForest(records)
	movedCount := 0
	for tree := range assignment.Tree(assignment.TreeCount) {
		if before.GetHub(tree) != after.GetHub(tree) {
			movedCount++
		}
	}
	t.Log(movedCount, "trees moved")
	require.LessOrEqual(t, movedCount, 3*assignment.TreeCount/41)
	for _, record := range records {
		require.LessOrEqual(t, len(listTrees(after, record)), 19)
	}
}

func TestHubsHeadTreesInProportionToTheirRates(t *testing.T) {
	var records []*membership.Record
	for _, rate := range []int64{1000e6, 500e6, 25e6} {
		records = appendRecords(records, 1, round.ColumnCount, rate)
	}
	forest := planForest(records)
	for index, expectedCount := range []int{512, 256, 0} {
		require.Len(t, listTrees(forest, records[index]), expectedCount)
	}
}

func TestMembersRelayInProportionToTheirUplinks(t *testing.T) {
	records := appendRecords(appendRecords(nil, 14, round.ColumnCount, 1e9), 2000, 8, 25e6)
	for _, rate := range []int64{28e6, 100e6, 6e6} {
		records = appendRecords(records, 1, 8, rate)
	}
	forest := planForest(records)
	for index, expectedCount := range []int{8, 8, 32, 2} {
		require.Len(t, listTrees(forest, records[2013+index]), expectedCount)
	}
}

func TestVectors(t *testing.T) {
	records := appendRecords(appendRecords(nil, 2, round.ColumnCount, 100e6), 1, round.ColumnCount, 50e6)
	records = appendRecords(appendRecords(appendRecords(records, 6, 8, 25e6), 4, 8, 100e6), 2, 16, 5e6)
	directory, forest := membership.NewDirectory(records), planForest(records)
	actual := "["
	for index, record := range records {
		temporaryColumns := []int{}
		for column := range round.ColumnCount {
			if assignment.IsTemporaryCustodian(directory, record, column) {
				temporaryColumns = append(temporaryColumns, column)
			}
		}
		line, err := json.Marshal(map[string]any{
			"node_id": record.NodeID, "group_count": record.Columns.Len(), "link_bits_per_second": record.UplinkBitsPerSecond,
			"forwarded_trees": listTrees(forest, record), "temporary_columns": temporaryColumns,
		})
		require.NoError(t, err)
		if index > 0 {
			actual += ","
		}
		actual += "\n" + string(line)
	}
	actual += "\n]\n"
	if *writeVectors {
		require.NoError(t, os.WriteFile("testdata/vectors.json", []byte(actual), 0o644))
	}
	expected, err := os.ReadFile("testdata/vectors.json")
	require.NoError(t, err)
	require.JSONEq(t, string(expected), actual)
}

func TestInflatedRecordRemovesNoOtherHub(t *testing.T) {
	records := appendRecords(appendRecords(nil, 2, round.ColumnCount, 800e6), 3, round.ColumnCount, 1e9)
	records = appendRecords(appendRecords(records, 1, round.ColumnCount, math.MaxInt64), 100, 8, 25e6)
	forest := planForest(records)
	for _, record := range records[:5] {
		require.NotEmpty(t, listTrees(forest, record))
	}
}

func TestGuessesAndMeasurementErrorsMoveNoRole(t *testing.T) {
	const hubRate, memberRate, guessedRate = 125e6, 3e6, 25e6
	exact := appendRecords(appendRecords(nil, 14, round.ColumnCount, hubRate), 2000, 8, memberRate)
	expected := planForest(exact)
	for _, measuredPercent := range []int{0, 10, 60, 100} {
		var records []*membership.Record
		for index, original := range exact {
			record := *original
			record.UplinkBitsPerSecond = record.UplinkBitsPerSecond * int64(7+index%5) / 10
			if record.HasTypicalRates = index*37%100 >= measuredPercent; record.HasTypicalRates {
				record.UplinkBitsPerSecond, record.DownlinkBitsPerSecond = guessedRate, guessedRate
			}
			records = append(records, &record)
		}
		actual := planForest(records)
		for index, record := range records {
			require.Equal(t, listTrees(expected, exact[index]), listTrees(actual, record),
				"record %d with %d%% measured", index, measuredPercent)
		}
	}
}

// The plan measures only the lowest node IDs, and a member can search for a key with such an ID.
func TestTwentiethWithTheLowestNodeIDsCannotSetTheMeanUplink(t *testing.T) {
	records := slices.Clone(membership.NewDirectory(appendRecords(nil, 6000, 8, 25e6)).ListRecords())
	for index, record := range records[:len(records)/20] {
		claim := *record
		claim.UplinkBitsPerSecond, records[index] = 1e9, &claim
	}
	forest := assignment.NewForest(membership.NewDirectory(records), nil)
	knownbug.ExpectFailure(t, "S19", func(t testing.TB) { require.Less(t, forest.MeanUplink, 2*25e6) })
}
