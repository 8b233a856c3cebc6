package assignment_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestRebuilderVector(t *testing.T) {
	records := appendRecords(appendRecords(nil, 1, round.ColumnCount, 1e9), 5, 8, 25e6)
	indexes := make([][]int, 3)
	for stripe, rebuilders := range assignment.ListRebuilders(membership.NewDirectory(records), round.Hash{1}, len(indexes)) {
		for _, record := range rebuilders {
			indexes[stripe] = append(indexes[stripe], slices.Index(records, record))
		}
	}
	require.Equal(t, [][]int{{3, 2, 4, 1, 5}, {4, 1, 5, 3, 2}, {5, 3, 2, 4, 1}}, indexes)
}
