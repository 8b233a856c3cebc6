package budget

import (
	"errors"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
)

const (
	longestMonth = 31 * day
	// downloadOverhead is the ratio of the received packets' bytes to the column data in them.
	downloadOverhead = 1.08
	// storeOverhead is the ratio of the store's size to its column data.
	storeOverhead = 1.01
	// requiredUploadShare is the ratio of a limited member's upload to its download.
	requiredUploadShare = 0.05
)

// ErrExceeded reports a custody count that does not fit a budget.
var ErrExceeded = errors.New("over budget")

// Demand is the traffic that a custody count causes, in bytes per second that the provider counts.
type Demand struct {
	// Typical includes the optional uploads, and Required does not.
	Typical, Required float64
}

// EstimateDemand returns the demand of groupCount columns for rounds of rowCount rows.
// A typical node uploads as much as it downloads. None of a full-custody node's work is optional.
func EstimateDemand(config *core.Config, groupCount int, rowCount float64) Demand {
	receivedCount := min(groupCount+sampling.SampleCount, round.ColumnCount)
	rate := downloadOverhead * float64(custody.GetStorageBytes(receivedCount, 1, rowCount, config.ProofBytes)) / config.Interval.Seconds()
	counted := countDownload(config.Budget, rate)
	if groupCount == round.ColumnCount {
		return Demand{Typical: counted + rate, Required: counted + rate}
	}
	return Demand{Typical: counted + rate, Required: counted + requiredUploadShare*rate}
}

// countDownload returns the part of receivedBytes that the provider counts.
func countDownload(budget core.Budget, receivedBytes float64) float64 {
	if budget.IsOnlySentCounted {
		return 0
	}
	return receivedBytes
}

// CheckOffer returns an ErrExceeded unless a rise from currentCount to groupCount columns fits the
// budgets, its backfill included. It assumes full rounds, because the node is bound to the
// count for a retention window, in which the rounds may grow.
func CheckOffer(config *core.Config, currentCount, groupCount int) error {
	if groupCount <= currentCount {
		return nil
	}
	budget, rowCount := config.Budget, float64(config.MaxRows)
	getWindowBytes := func(columnCount int) float64 {
		return float64(custody.GetStorageBytes(columnCount, config.GetStoredRoundCount(), rowCount, config.ProofBytes))
	}
	if neededBytes := int64(storeOverhead * getWindowBytes(groupCount)); budget.DiskBytes > 0 && neededBytes > budget.DiskBytes {
		return fmt.Errorf("%w: %d columns of full rounds need %s, and disk_budget is %s",
			ErrExceeded, groupCount, units.FormatBytes(neededBytes), units.FormatBytes(budget.DiskBytes))
	}
	backfillBytes := countDownload(budget, downloadOverhead*getWindowBytes(groupCount-currentCount))
	neededBytes := int64(EstimateDemand(config, groupCount, rowCount).Required*longestMonth.Seconds() + backfillBytes)
	if budget.TrafficBytes > 0 && neededBytes > budget.TrafficBytes {
		return fmt.Errorf("%w: %d columns of full rounds need %s in the first month, and traffic_budget is %s",
			ErrExceeded, groupCount, units.FormatBytes(neededBytes), units.FormatBytes(budget.TrafficBytes))
	}
	return nil
}
