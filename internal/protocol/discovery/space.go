package discovery

import (
	"errors"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// headroomRoundCount is the number of future rounds of max_blobs rows that must also fit.
	headroomRoundCount = 300
	// scanRoundCount bounds the memory of one listing.
	scanRoundCount = 4096
	storeOverhead  = 1.05
	// offerRetryIntervals separates the checks of a configured offer that did not fit.
	offerRetryIntervals = 25
)

var errHeadersMissing = errors.New("rounds count as full until their headers are backfilled")

// checkSpace returns an ErrInsufficientSpace unless groupCount columns of every
// retained round up to newest, and of the headroom, fit on the disk. A round whose
// header is not stored counts as max_blobs rows. Without a retained round, only a count
// that the API requested is checked: refusing a hub's configured count would stop a launch.
func checkSpace(config *core.Config, s store.Store, newest round.Number, groupCount int, isAPIRequest bool) error {
	oldest, newestStored := s.GetBounds()
	newest = max(newest, newestStored)
	if newest < oldest {
		if !isAPIRequest {
			return nil
		}
		newest = oldest - 1
	}
	windowRounds := config.GetWindowRounds(newest)
	oldest = max(oldest, newest-min(newest, windowRounds)+1)
	missingHeaderCount := newest - oldest + 1
	rowCount := int64(newest-oldest+1+headroomRoundCount) * int64(config.MaxRows)
	for first := oldest; first <= newest && first >= oldest; first += scanRoundCount {
		rounds, err := s.ListRounds(first, first+min(newest-first, scanRoundCount-1))
		if err != nil {
			return err
		}
		missingHeaderCount -= round.Number(len(rounds))
		for _, stored := range rounds {
			rowCount -= int64(config.MaxRows)
			for _, variant := range stored.Variants {
				rowCount += int64(variant.RowCount)
			}
		}
	}
	// Beyond a window of full rounds, each new round replaces an old one.
	retainedRowCount := rowCount - headroomRoundCount*int64(config.MaxRows)
	rowCount = max(retainedRowCount, min(rowCount, int64(windowRounds)*int64(config.MaxRows)))
	usedBytes, freeBytes, err := s.GetUsage()
	if err != nil {
		return err
	}
	neededBytes := custody.GetStorageBytes(groupCount, 1, storeOverhead*float64(rowCount), config.ProofBytes) - usedBytes
	if neededBytes <= freeBytes {
		return nil
	}
	err = fmt.Errorf("%w: group count %d needs %d more bytes, and %d are free", ErrInsufficientSpace, groupCount, neededBytes, freeBytes)
	if missingHeaderCount > 0 {
		return fmt.Errorf("%w; %d %w", err, missingHeaderCount, errHeadersMissing)
	}
	return err
}

// refusedOffer is the configured offer, after the disk could not hold it.
type refusedOffer struct {
	offer
	checkedAt time.Duration
	// offeredCount is that of the advertisement at the time of the check.
	offeredCount int
	// lacksHeaders is set if checkSpace had to assume the size of some rounds.
	lacksHeaders bool
}

// isRefusalOutdated reports whether headers that were backfilled since may show that the refused offer fits.
func (a *advertiser) isRefusalOutdated() bool {
	return a.refused.lacksHeaders && a.backfilledAt >= a.refused.checkedAt
}

// repeatOfferLater queues the refused offer again, unless another one takes effect first.
func (a *advertiser) repeatOfferLater() {
	refused := a.refused
	a.context.After(a.context.Config.Interval, func() {
		switch {
		case a.durable.OfferedCount != refused.offeredCount:
			a.refused.lacksHeaders = false
		case a.isRefusalOutdated() || a.context.Now-refused.checkedAt >= offerRetryIntervals*a.context.Config.Interval:
			if a.context.NewestRound > 0 {
				a.reportedRound = 0 // A false claim must not refuse the offer for good.
			}
			a.queueOffer(refused.offer)
		default:
			a.repeatOfferLater()
		}
	})
}

// IsOfferUndecided reports whether the configured custody count is above the advertised one, and not known to exceed the disk or the consent.
func (s *Service) IsOfferUndecided() bool {
	a, configured := s.advertiser, s.context.Config.OfferedGroupCount
	return configured != a.durable.ConfiguredCount && configured > s.context.Custody.GetCurrentCount() &&
		!a.isConsentAwaited && (!a.refused.isConfigured || a.isRefusalOutdated())
}
