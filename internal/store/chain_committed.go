package store

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// markByCommitted overrules markByNewest at the counted numbers. The publisher key can sign a newest
// header with any ancestors, whereas the voters have checked those of the checkpoint.
func (c Chain) markByCommitted(rounds []Round) {
	// parent is the counted round before the last one that was resolved.
	var parent round.ID
	for _, listed := range slices.Backward(rounds) {
		if !c.Committed.CountsRound(listed.Number) {
			continue
		}
		counted := c.Committed.GetEndOfRun(listed.Number)
		switch {
		case counted.Number == listed.Number:
		case len(listed.Variants) == 1: // If its child names another header, package headers fetches that.
			continue
		case parent.Number == listed.Number:
			counted = parent
		default:
			counted.Hash = c.findCountedHash(listed.Number, counted)
		}
		if counted.Hash == (round.Hash{}) {
			continue
		}
		for index, variant := range listed.Variants {
			listed.Variants[index].IsSuperseded = variant.Hash != counted.Hash
			if variant.Hash == counted.Hash && len(listed.Variants) > 1 {
				parent = round.ID{Number: listed.Number - 1, Hash: variant.ParentHash}
			}
		}
	}
}

// findCountedHash returns the hash of the ancestor of last with this number, or zero if a header between
// them is missing. It follows parent hashes from last, or from the first round above number that has one variant.
func (c Chain) findCountedHash(number round.Number, last round.ID) round.Hash {
	var descendants [][]Variant
	hash := last.Hash
	for next := number + 1; next <= last.Number; next++ {
		variants := c.ListVariants(next)
		if len(variants) > 1 {
			descendants = append(descendants, variants)
			continue
		}
		if len(variants) == 0 || next == last.Number && variants[0].Hash != last.Hash {
			return round.Hash{}
		}
		header, err := c.ReadHeader(round.ID{Number: next, Hash: variants[0].Hash})
		if err != nil {
			return round.Hash{}
		}
		hash = header.ParentHash
		break
	}
	for _, variants := range slices.Backward(descendants) {
		index := slices.IndexFunc(variants, func(variant Variant) bool { return variant.Hash == hash })
		if index < 0 {
			return round.Hash{}
		}
		hash = variants[index].ParentHash
	}
	return hash
}
