package headers

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// SettledRoundContested is a notice that a header of a higher term has arrived for a number up to Number, the highest
// settled round. Only a checkpoint that decides that round shows which headers are the chain's.
type SettledRoundContested struct {
	core.EventMarker
	Number round.Number
}

// compareJob compares headers with each other and with the store.
type compareJob struct {
	isUnanchored map[round.ID]bool
	headers      []*round.Header
	// recoveryVersion is that of the last base or launch, which may supersede the settled rounds of earlier configurations.
	recoveryVersion uint64

	unstored  []*round.Header
	conflicts []EquivocationDetected
	// reconfigured holds the rounds whose earlier variants are all of older configurations.
	reconfigured []round.Number
	// unproven are unanchored or beyond store.MaxVariants, and may have a certificate.
	unproven []*round.Header
	// orphans name a parent that is not among the known variants of its round.
	orphans []*round.Header
	// contested is SettledRoundContested.Number, or 0.
	contested round.Number
}

func (*compareJob) GetQueue() core.Queue { return core.QueueBackground }

func (j *compareJob) Run(resources core.Resources) {
	variants := map[round.Number][]*round.Header{}
	getVariants := func(number round.Number) []*round.Header {
		if _, isRead := variants[number]; !isRead {
			variants[number] = readVariants(resources.Store, number)
		}
		return variants[number]
	}
	for _, header := range j.headers {
		known := getVariants(header.Number)
		if hasVariant(known, header.Hash) || !j.admitHeader(header, known, getVariants(header.Number+1)) {
			continue
		}
		if j.contested == 0 {
			j.contested = j.findContestedRound(resources.Store, header, known)
		}
		variants[header.Number] = append(known, header)
		j.unstored = append(j.unstored, header)
	}
	// Stored headers are checked too: confirmation may have stored both of a pair.
	for _, header := range j.headers {
		for _, child := range append([]*round.Header{header}, getVariants(header.Number+1)...) {
			if isOrphan(child, getVariants(child.Number-1)) {
				j.orphans = append(j.orphans, child)
			}
		}
	}
}

// admitHeader reports whether a new header should be stored beside the known
// variants of its round, and records what it changes about equivocation.
func (j *compareJob) admitHeader(header *round.Header, known, children []*round.Header) bool {
	isParent := slices.ContainsFunc(children, func(child *round.Header) bool { return child.ParentHash == header.Hash })
	if j.isUnanchored[header.ID] && !isParent {
		if !header.Term.IsZero() {
			j.unproven = append(j.unproven, header)
		}
		return false
	}
	var counts [3]int // Those of a lower, the same and a higher configuration.
	var variants []store.Variant
	for _, other := range known {
		variants = append(variants, store.Variant{Term: other.Term})
		counts[1+cmp.Compare(other.Term.Configuration, header.Term.Configuration)]++
	}
	// Failovers add variants too, so the limit must not exclude one that may be the chain's.
	hasHighestTerm := !slices.ContainsFunc(known, func(other *round.Header) bool { return other.Term.Compare(header.Term) >= 0 })
	isOverLimit := counts[1] >= store.MaxVariants
	if isOverLimit && !header.Term.IsZero() {
		j.unproven = append(j.unproven, header)
	}
	switch first := findConflict(known, header); {
	case isOverLimit && !isParent && !hasHighestTerm, !store.CanAddVariant(variants, header.Term):
		return false
	case first != nil && counts[2] == 0:
		j.conflicts = append(j.conflicts, EquivocationDetected{First: first, Second: header})
	case len(known) > 0 && counts[0] == len(known):
		j.reconfigured = append(j.reconfigured, header.Number)
		j.conflicts = slices.DeleteFunc(j.conflicts, func(conflict EquivocationDetected) bool { return conflict.First.Number == header.Number })
	}
	return true
}

// findContestedRound returns the highest settled round if added may take its place in the newest header's chain, or else 0.
func (j *compareJob) findContestedRound(source store.Store, added *round.Header, known []*round.Header) round.Number {
	if !slices.ContainsFunc(known, func(other *round.Header) bool {
		return other.Term.Compare(added.Term) < 0 && other.Term.Configuration >= j.recoveryVersion
	}) {
		return 0
	}
	_, highest := source.GetBounds()
	if settled := findSettledRound(source, highest); settled >= added.Number {
		return settled
	}
	return 0
}

// findConflict returns the first of others with the number and term of header, or nil.
func findConflict(others []*round.Header, header *round.Header) *round.Header {
	for _, other := range others {
		if other.Number == header.Number && other.Term == header.Term {
			return other
		}
	}
	return nil
}

func hasVariant(headers []*round.Header, hash round.Hash) bool {
	return slices.ContainsFunc(headers, func(header *round.Header) bool { return header.Hash == hash })
}

// readVariants returns the readable headers of a round. An unreadable one counts
// as absent, so that it is stored again.
func readVariants(source store.Store, number round.Number) []*round.Header {
	rounds, err := source.ListRounds(number, number)
	if err != nil || len(rounds) == 0 {
		return nil
	}
	var headers []*round.Header
	for _, variant := range rounds[0].Variants {
		if header, err := source.ReadHeader(round.ID{Number: number, Hash: variant.Hash}); err == nil {
			headers = append(headers, header)
		}
	}
	return headers
}
