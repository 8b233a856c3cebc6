package node

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
)

const month = 30 * 24 * time.Hour

// Resources is what an operator should plan for if every round is full.
type Resources struct {
	// DiskBytes is the size of a retention window.
	DiskBytes   int64 `json:"disk_bytes"`
	MemoryBytes int64 `json:"memory_bytes"`
	CoreCount   int   `json:"core_count"`
	// MonthlyTrafficBytes is the download of 30 days, and as much again for relaying.
	// It excludes packet overhead, backfill and clients' reads.
	MonthlyTrafficBytes int64 `json:"monthly_traffic_bytes"`
}

// GetLinkMbit returns the mean rate of MonthlyTrafficBytes in each direction, in Mbit/s.
func (r Resources) GetLinkMbit() float64 {
	return float64(r.MonthlyTrafficBytes) / 2 * 8 / month.Seconds() / 1e6
}

// EstimateResources returns the resources of a node with groupCount columns.
// Memory and cores are upper bounds of the measurements at the default round size
// in journal/decisions/members-machines.md.
func EstimateResources(parameters round.Parameters, proofBytes, groupCount int, isPublisher bool) Resources {
	rowCount, receivedCount := float64(parameters.MaxRows), min(groupCount+sampling.SampleCount, round.ColumnCount)
	resources := Resources{
		DiskBytes:           custody.GetStorageBytes(groupCount, parameters.GetStoredRoundCount(), rowCount, proofBytes),
		MonthlyTrafficBytes: 2 * custody.GetStorageBytes(receivedCount, uint64(month/parameters.Interval), rowCount, proofBytes),
	}
	switch {
	case isPublisher:
		resources.MemoryBytes, resources.CoreCount = 1e9, 4
	case groupCount >= round.DataColumnCount:
		resources.MemoryBytes, resources.CoreCount = 500e6, 2
	default:
		resources.MemoryBytes, resources.CoreCount = 100e6, 1
	}
	return resources
}
