package round

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPackRowsRoundTrip(t *testing.T) {
	for length, rowCount := range map[int]int{0: 0, 1: 1, 31: 1, 32: 1, RowPayloadBytes: 1, RowPayloadBytes + 1: 2} {
		payload := bytes.Repeat([]byte{0xff}, length)
		rows := PackRows(payload)
		require.Len(t, rows, rowCount)
		packed := slices.Concat(rows...)
		require.Len(t, packed, rowCount*RowBytes)
		for element := range slices.Chunk(packed, FieldElementBytes) {
			require.Zero(t, element[0])
		}
		require.True(t, bytes.Equal(append(payload, make([]byte, rowCount*RowPayloadBytes-length)...), AppendPayload(nil, packed)))
	}
}

func TestExtentCells(t *testing.T) {
	for _, test := range []struct {
		extent  Extent
		rows    RowRange
		columns ColumnSet
	}{
		{Extent{0, 1}, RowRange{0, 1}, NewColumnSet(0)},
		{Extent{CellPayloadBytes, CellPayloadBytes}, RowRange{0, 1}, NewColumnSet(1)},
		{Extent{CellPayloadBytes - 1, 2}, RowRange{0, 1}, NewColumnSet(0, 1)},
		{Extent{2*RowPayloadBytes - 1, 2}, RowRange{1, 2}, NewColumnSet(63, 0)},
		{Extent{RowPayloadBytes, 3 * RowPayloadBytes}, RowRange{1, 3}, DataColumns()},
	} {
		require.Equal(t, test.rows, test.extent.GetRows(), test.extent)
		require.Equal(t, test.columns, test.extent.GetColumns(), test.extent)
	}
}
