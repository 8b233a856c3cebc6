package assignment_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const roundVectorsPath = "testdata/round-vectors.json"

// TestRoundVectors checks the assignments that depend on a round, and a reference
// to it. The vectors name a member by its index in "members".
func TestRoundVectors(t *testing.T) {
	const stripeCount, column, data = 6, 70, "colonnade"
	id := round.ID{Number: 255, Hash: sha256.Sum256([]byte("header"))}
	reference := round.Reference{Round: id, Offset: 1000, Length: int64(len(data)), Digest: sha256.Sum256([]byte(data))}
	records := appendRecords(nil, 20, 8, 25e6)
	directory, indexes := membership.NewDirectory(records), map[*membership.Record]int{}
	var members, stripes []map[string]any
	for index, record := range records {
		indexes[record] = index
		members = append(members, map[string]any{
			"node_id": record.NodeID, "columns": record.Columns.List(),
			"requester_rank": fmt.Sprint(assignment.GetRequesterRank(record.NodeID, id.Hash, column)),
		})
	}
	listIndexes := func(selected []*membership.Record) (listed []int) {
		for _, record := range selected {
			listed = append(listed, indexes[record])
		}
		return listed
	}
	for stripe, rebuilders := range assignment.ListRebuilders(directory, id.Hash, stripeCount) {
		stripes = append(stripes, map[string]any{
			"rebuilder_indexes": listIndexes(rebuilders), "release_position": assignment.GetReleaseIndex(round.AllColumns(), stripeCount, column, stripe),
		})
	}
	actual, err := json.Marshal(map[string]any{
		"round": id.Number, "header_hash": id.Hash, "column": column, "members": members, "stripes": stripes,
		"holder_indexes": listIndexes(certificate.ListHolders(directory, id.Number, certificate.MinHolderCount)),
		"reference":      map[string]any{"data": data, "offset": reference.Offset, "text": reference},
	})
	require.NoError(t, err)
	if *writeVectors {
		require.NoError(t, os.WriteFile(roundVectorsPath, []byte(strings.ReplaceAll(string(actual), "{", "\n{")[1:]+"\n"), 0o644))
	}
	expected, err := os.ReadFile(roundVectorsPath)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual))
}
