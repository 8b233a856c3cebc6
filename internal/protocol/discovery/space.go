package discovery

import (
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/custody"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// sampledRoundCount is the number of recent rounds that give the mean row count.
	sampledRoundCount = 256
	// headroomRoundCount is the number of future rounds that must also fit.
	headroomRoundCount = 300
	storeOverhead      = 1.05
)

// checkSpace returns an ErrInsufficientSpace unless groupCount columns of the
// retained rounds, and of some headroom, fit on the disk at the recent row count.
func checkSpace(config *core.Config, s store.Store, groupCount int) error {
	oldest, newest := s.GetBounds()
	if newest < oldest {
		return nil
	}
	rounds, err := s.ListRounds(max(oldest, newest-min(newest, sampledRoundCount-1)), newest)
	if err != nil || len(rounds) == 0 {
		return err
	}
	usedBytes, freeBytes, err := s.GetUsage()
	if err != nil {
		return err
	}
	rowCount := 0
	for _, stored := range rounds {
		for _, variant := range stored.Variants {
			rowCount += variant.RowCount
		}
	}
	roundCount := min(newest-oldest+1+headroomRoundCount, config.RetentionRounds)
	meanRowCount := storeOverhead * float64(rowCount) / float64(len(rounds))
	neededBytes := custody.GetStorageBytes(groupCount, roundCount, meanRowCount, config.ProofBytes) - usedBytes
	if neededBytes > freeBytes {
		return fmt.Errorf("%w: group count %d needs %d more bytes, and %d are free", ErrInsufficientSpace, groupCount, neededBytes, freeBytes)
	}
	return nil
}
