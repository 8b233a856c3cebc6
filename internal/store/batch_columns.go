package store

import "github.com/cobalt-relay/colonnade/internal/format/round"

// GetColumns returns the indexes of the columns that the batch writes.
func (b Batch) GetColumns() round.ColumnSet {
	var columns round.ColumnSet
	for _, chunks := range b.Columns {
		if len(chunks) > 0 {
			columns.Add(chunks[0].Chunk().Column)
		}
	}
	return columns
}
