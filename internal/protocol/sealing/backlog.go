package sealing

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// maxPrefetchCount bounds the unsampled rounds in missingSeals. The store bounds the sampled ones.
	maxPrefetchCount = 4096
	// backlogPageRounds is the number of rounds in one page of a backlog.
	backlogPageRounds = 256
	// A seal that peers did not supply may not exist yet. It is requested again after retryIntervalCount intervals.
	retryIntervalCount = 16
)

// purpose says why a node seeks a seal. Every node retains the seals of all its rounds, for members that ask later.
type purpose int

const (
	purposeNone purpose = iota
	// purposeVerdict is that of a round that was sampled, released or accepted.
	purposeVerdict
	// purposeBackfill is that of the first search for any other old round, and of later ones
	// for a seal that is known to exist. The node is incomplete until they end.
	purposeBackfill
	// purposeRetry is that of any other search, such as one for a recent round.
	purposeRetry
	purposeCount
)

// backlog remembers, by page, the stored rounds that lack their seals and are not in missingSeals.
type backlog struct {
	// due holds the pages that wait for room in missingSeals, by purpose, and delayed those that wait for retryTimer.
	due, delayed [purposeCount][]round.Number
	retryTimer   *core.Timer
	// listedPurpose is that of the page that is being listed, or purposeNone.
	listedPurpose purpose
	// isScanning is set during the scan of the store at the start.
	isScanning bool
}

// addPage returns pages, which is sorted, with the page of round number.
func addPage(pages []round.Number, number round.Number) []round.Number {
	first := number - number%backlogPageRounds
	if index, isFound := slices.BinarySearch(pages, first); !isFound {
		return slices.Insert(pages, index, first)
	}
	return pages
}

// IsBackfilling reports whether this node lacks the seal of a stored old round that counts, or has yet to ask for that of another.
func (s *Service) IsBackfilling() bool {
	b := &s.backlog
	return b.isScanning || b.listedPurpose == purposeBackfill ||
		len(b.due[purposeBackfill])+len(b.delayed[purposeBackfill])+s.missing.counts[purposeBackfill] > 0
}

func (s *Service) countPrefetches() int {
	return s.missing.counts[purposeBackfill] + s.missing.counts[purposeRetry]
}

// SeekOldSeal searches for the seal of an old round, which backfill did not obtain in a batch.
func (s *Service) SeekOldSeal(id round.ID) { s.prefetchSeal(id, purposeBackfill) }

// prefetchSeal is awaitSeal for a round that may not be sampled.
func (s *Service) prefetchSeal(id round.ID, sought purpose) {
	if s.isRecent(id.Number) {
		sought = purposeRetry
	}
	switch entry := s.missing.byID[id]; {
	case entry != nil && entry.purpose == purposeBackfill && sought == purposeRetry: // Peers' requests must not keep this node incomplete.
	case entry != nil:
		entry.renewedAt = s.context.Now
	case s.countPrefetches() < maxPrefetchCount:
		s.addMissingSeal(id, sought)
	default:
		s.backlog.due[sought] = addPage(s.backlog.due[sought], id.Number)
	}
}

// prefetchStoredSeals seeks the seals that the chain's variant of stored lacks. It
// omits a round that a publisher has stored and not released.
func (s *Service) prefetchStoredSeals(stored store.Round, sought purpose) {
	for _, variant := range stored.Variants {
		if variant.HasTerm && !variant.IsSealed && !variant.IsSuperseded && !stored.IsEquivocated() && stored.Number <= s.context.NewestRound {
			s.prefetchSeal(round.ID{Number: stored.Number, Hash: variant.Hash}, sought)
		}
	}
}

// retryLater makes round number due again after retryIntervalCount intervals at most.
func (s *Service) retryLater(number round.Number) {
	b, sought := &s.backlog, purposeRetry
	if decided := s.context.Proof.GetCheckpoint(); decided != nil && number >= decided.FirstSealedRound && decided.CountsRound(number) {
		sought = purposeBackfill
	}
	b.delayed[sought] = addPage(b.delayed[sought], number)
	if b.retryTimer.IsPending() {
		return
	}
	b.retryTimer = s.context.After(retryIntervalCount*s.context.Config.Interval, func() {
		for sought, pages := range b.delayed {
			for _, first := range pages {
				b.due[sought] = addPage(b.due[sought], first)
			}
		}
		clear(b.delayed[:])
		s.refillFromBacklog()
	})
}

// refillFromBacklog moves due pages into missingSeals, the newest first, while that has room for them.
func (s *Service) refillFromBacklog() {
	b, sought := &s.backlog, purposeBackfill
	if len(b.due[sought]) == 0 {
		sought = purposeRetry
	}
	pages := b.due[sought]
	if len(pages) == 0 || b.listedPurpose != purposeNone || s.countPrefetches()+backlogPageRounds > maxPrefetchCount {
		return
	}
	first := pages[len(pages)-1]
	b.due[sought], b.listedPurpose = pages[:len(pages)-1], sought
	var listed []store.Round
	s.context.RunFunction(core.QueueBackground, func(resources core.Resources) {
		listed, _ = resources.Store.ListRounds(first, first+backlogPageRounds-1) // StoreChanged follows when the others are readable.
	}, func() {
		b.listedPurpose = purposeNone
		for _, stored := range listed {
			s.prefetchStoredSeals(stored, sought)
		}
		s.refillFromBacklog()
	})
}
