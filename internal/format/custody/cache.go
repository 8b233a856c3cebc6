package custody

import (
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// ColumnCache holds one node's custody columns for each count that was asked
// for. It is safe for concurrent use.
type ColumnCache struct {
	id      identity.NodeID
	mutex   sync.Mutex
	byCount [round.ColumnCount + 1]round.ColumnSet
}

// NewColumnCache returns an empty cache for id.
func NewColumnCache(id identity.NodeID) *ColumnCache { return &ColumnCache{id: id} }

// GetColumns returns the node's custody columns for groupCount.
func (c *ColumnCache) GetColumns(groupCount int) round.ColumnSet {
	groupCount = min(groupCount, round.ColumnCount)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byCount[groupCount].IsEmpty() {
		c.byCount[groupCount] = GetColumns(c.id, groupCount)
	}
	return c.byCount[groupCount]
}

// IsCustodySet reports whether columns is the node's custody at some count.
func (c *ColumnCache) IsCustodySet(columns round.ColumnSet) bool {
	return columns == c.GetColumns(columns.Len())
}
