package headers

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// maxBisectionCount bounds the rounds that one search for changes of the term reads.
	maxBisectionCount  = 1024
	unprovenPageRounds = 256
	// ProofTimeout bounds how long reads by number wait for a missing parent. It is half of a client's timeout.
	ProofTimeout = 5 * time.Second
)

// AwaitedProofsChanged is a notice that results of IsProofAwaited may have changed.
type AwaitedProofsChanged struct{ core.EventMarker }

// ListUnprovenRounds returns the rounds whose stored headers may all be superseded, because the
// chain names a missing parent above them. The caller must not modify the result.
func (s *Syncer) ListUnprovenRounds() []store.Range { return s.unprovenRounds }

// IsProofAwaited reports whether a read of rounds by number should wait. It should if some of them are
// unproven, unless the node has had unproven rounds for ProofTimeout.
func (s *Syncer) IsProofAwaited(rounds store.Range) bool {
	return s.proofTimer.IsPending() && slices.ContainsFunc(s.unprovenRounds, func(unproven store.Range) bool {
		return unproven.First <= rounds.Last && rounds.First <= unproven.Last
	})
}

func (s *Syncer) updateUnprovenRounds() {
	wasProven := len(s.unprovenRounds) == 0
	s.unprovenRounds = nil
	for _, search := range s.parentSearches {
		if search.unproven.Last > 0 {
			s.unprovenRounds = append(s.unprovenRounds, search.unproven)
		}
	}
	if s.proofTimer.IsPending() {
		s.context.Notify(AwaitedProofsChanged{})
	}
	if wasProven && len(s.unprovenRounds) > 0 {
		s.proofTimer.Stop()
		s.proofTimer = s.context.After(ProofTimeout, func() { s.context.Notify(AwaitedProofsChanged{}) })
	}
}

// findUnprovenRounds returns the rounds between the orphan child and the last round that its branch must
// share with the stored one. It returns zero unless child is the chain's, and of another term than parents.
// committed may be nil.
func findUnprovenRounds(source store.Store, base network.Base, committed *checkpoint.Checkpoint, child *round.Header, parents []*round.Header) store.Range {
	_, variant, isStored := store.FindVariant(source, child.ID)
	if variant.IsSuperseded || !isStored && !child.IsNewerThan(source.GetNewestHeader()) ||
		slices.ContainsFunc(parents, func(parent *round.Header) bool { return parent.Term == child.Term }) ||
		store.IsOverruled(source, child) {
		return store.Range{}
	}
	shared := findSettledRound(source, child.Number-2)
	// An update's base can supersede settled rounds too.
	if parents[0].Term.Configuration < base.Version && base.Version <= child.Term.Configuration {
		if base.Header == nil {
			shared = 0
		} else {
			shared = min(shared, base.Header.Number)
		}
	}
	if shared = max(shared, findCountedRound(source, committed, child.Number)); shared == child.Number-1 {
		return store.Range{}
	}
	return store.Range{First: shared + 1, Last: child.Number - 1}
}

// findCountedRound returns the last counted round before number, or 0 if its header is not stored or number counts
// itself. A header that does not count can name any parent, and so says nothing about the counted rounds.
func findCountedRound(source store.Store, committed *checkpoint.Checkpoint, number round.Number) round.Number {
	if committed == nil || committed.CountsRound(number) || number < committed.FirstRound {
		return 0
	}
	last := committed.Round
	if number <= last.Number {
		last = committed.SkipGap(round.ID{Number: number})
	}
	if _, _, isStored := store.FindVariant(source, last); !isStored {
		return 0
	}
	return last.Number
}

// findSettledRound returns the highest round up to last that has a seal, a verdict or
// a certificate, or that ends a whole page without stored rounds, or else 0.
func findSettledRound(source store.Store, last round.Number) round.Number {
	for ; last > 0; last -= min(last, unprovenPageRounds) {
		rounds, err := source.ListRounds(last-min(last, unprovenPageRounds)+1, last)
		if len(rounds) == 0 && err == nil {
			break
		}
		for _, stored := range slices.Backward(rounds) {
			if slices.ContainsFunc(stored.Variants, store.Variant.IsSettled) {
				return stored.Number
			}
		}
	}
	return last
}

// checkTermChanges finds, by bisection, the orphans where the stored terms change from one round
// of [first, last] to the next. Those are the ones that make superseded headers look like the chain's.
func (s *Syncer) checkTermChanges(first, last round.Number) {
	first, last = max(first, s.floorRound), min(last, s.context.NewestRound)
	if first >= last {
		return
	}
	var orphans []*round.Header
	s.context.RunFunction(core.QueueBackground, func(resources core.Resources) {
		remainingCount := maxBisectionCount
		var bisectRange func(low, high round.Number, lower, upper []*round.Header)
		bisectRange = func(low, high round.Number, lower, upper []*round.Header) {
			if high == low+1 {
				orphans = appendOrphans(orphans, upper, lower)
			} else if remainingCount > 0 && !slices.EqualFunc(lower, upper, func(a, b *round.Header) bool { return a.Term == b.Term }) {
				remainingCount--
				middle := low + (high-low)/2
				variants := readVariants(resources.Store, middle)
				bisectRange(middle, high, variants, upper)
				bisectRange(low, middle, lower, variants)
			}
		}
		bisectRange(first, last, readVariants(resources.Store, first), readVariants(resources.Store, last))
	}, func() { s.updateParentSearches(orphans, nil) })
}
