package store

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// IsEquivocated reports whether two variants have one term. Only the highest
// configuration counts, so a replaced publisher key cannot block a round.
func (r Round) IsEquivocated() bool {
	var configuration uint64
	for _, variant := range r.Variants {
		configuration = max(configuration, variant.Term.Configuration)
	}
	for index, variant := range r.Variants {
		if variant.Term.Configuration == configuration && hasTerm(r.Variants[:index], variant.Term) {
			return true
		}
	}
	return false
}

func hasTerm(variants []Variant, term round.Term) bool {
	return slices.ContainsFunc(variants, func(variant Variant) bool { return variant.Term == term })
}

// Chain applies the chain rule for a Store: the chain has the rounds that the committed checkpoint counts, and
// elsewhere the newest header's ancestors, where a header of another term than the chain's is superseded.
type Chain struct {
	// Newest is the result of Store.GetNewestHeader.
	Newest *round.Header
	// Committed is the argument of Store.SetCommitted.
	Committed *checkpoint.Checkpoint
	// ListVariants is Store.ListRounds for one round, without IsSuperseded.
	ListVariants func(round.Number) []Variant
	ReadHeader   func(round.ID) (*round.Header, error)
}

// MarkSuperseded sets IsSuperseded in rounds, which are in ascending order. The
// only stored variant of a round up to the newest counts as the chain's, unless
// the header of another is lost.
func (c Chain) MarkSuperseded(rounds []Round) {
	if c.Newest != nil {
		c.markByNewest(rounds)
	}
	if c.Committed != nil {
		c.markByCommitted(rounds)
	}
}

func (c Chain) markByNewest(rounds []Round) {
	// parent is the chain's round before the last one that was resolved.
	var parent round.ID
	for _, listed := range slices.Backward(rounds) {
		term := c.Newest.Term
		if listed.Number <= c.Newest.Number && !c.mayLackChainHeader(listed) {
			if !hasSeveralTerms(listed.Variants) {
				continue
			}
			if parent.Number != listed.Number && !hasTerm(listed.Variants, term) {
				parent.Hash = c.findHash(listed.Number)
			}
			selected := c.selectVariant(listed, parent.Hash)
			term, parent = selected.Term, round.ID{Number: listed.Number - 1, Hash: selected.ParentHash}
		}
		for index := range listed.Variants {
			// A concurrent commit may list a round before it becomes Newest.
			variantTerm := c.getTerm(listed, index)
			listed.Variants[index].IsSuperseded = variantTerm != term && variantTerm.Compare(c.Newest.Term) < 0
		}
	}
}

// mayLackChainHeader reports whether a round has lost a header, and no child names a remaining one.
func (c Chain) mayLackChainHeader(listed Round) bool {
	if !listed.HasLostHeader {
		return false
	}
	hash := c.findHash(listed.Number)
	return !slices.ContainsFunc(listed.Variants, func(variant Variant) bool { return variant.Hash == hash })
}

// getTerm returns the term of a variant, or that of the newest header if it is unreadable.
func (c Chain) getTerm(listed Round, index int) round.Term {
	if len(listed.Variants) > 1 {
		return listed.Variants[index].Term
	}
	header, err := c.ReadHeader(round.ID{Number: listed.Number, Hash: listed.Variants[index].Hash})
	if err != nil {
		return c.Newest.Term
	}
	return header.Term
}

func hasSeveralTerms(variants []Variant) bool {
	return slices.ContainsFunc(variants, func(variant Variant) bool { return variant.Term != variants[0].Term })
}

// findHash returns the chain's hash for number, or zero if a descendant is
// missing. It follows parent hashes from the first unambiguous round above.
func (c Chain) findHash(number round.Number) (hash round.Hash) {
	var descendants []Round
	for next := number + 1; next <= c.Newest.Number; next++ {
		variants := c.ListVariants(next)
		if len(variants) == 1 {
			if header, err := c.ReadHeader(round.ID{Number: next, Hash: variants[0].Hash}); err == nil {
				hash = header.ParentHash
			}
		} else if len(variants) > 1 {
			descendants = append(descendants, Round{Number: next, Variants: variants})
		}
		if !hasSeveralTerms(variants) || hasTerm(variants, c.Newest.Term) {
			break
		}
	}
	for _, descendant := range slices.Backward(descendants) {
		hash = c.selectVariant(descendant, hash).ParentHash
	}
	return hash
}

// selectVariant returns the variant of the newest term, or else the one with hash, or else that of the
// highest term. hash may come from a deposed publisher's branch, so a settled variant can overrule it.
func (c Chain) selectVariant(listed Round, hash round.Hash) Variant {
	highest := slices.MaxFunc(listed.Variants, func(a, b Variant) int { return a.Term.Compare(b.Term) })
	index := slices.IndexFunc(listed.Variants, func(variant Variant) bool { return variant.Hash == hash })
	if index < 0 || highest.Term == c.Newest.Term {
		return highest
	}
	named := listed.Variants[index]
	settled := named
	for _, variant := range listed.Variants {
		if variant.IsSettled() && variant.Term.Compare(settled.Term) > 0 {
			settled = variant
		}
	}
	if settled.Hash == named.Hash {
		return named
	}
	// If the next round has a settled variant of that term too, its selection has checked the branch.
	children := c.ListVariants(listed.Number + 1)
	isChecked := len(children) > 1 && slices.ContainsFunc(children, func(child Variant) bool {
		return child.IsSettled() && child.Term == settled.Term
	})
	if isChecked || c.isContinuedAfter(round.ID{Number: listed.Number, Hash: hash}, settled.Term) {
		return named
	}
	return settled
}

// isContinuedAfter reports whether id has a stored descendant of a higher term than term.
func (c Chain) isContinuedAfter(id round.ID, term round.Term) bool {
	for number, parents := id.Number+1, []round.Hash{id.Hash}; len(parents) > 0; number++ {
		var children []round.Hash
		for _, variant := range c.ListVariants(number) {
			header, err := c.ReadHeader(round.ID{Number: number, Hash: variant.Hash})
			if err != nil || !slices.Contains(parents, header.ParentHash) {
				continue
			}
			if header.Term.Compare(term) > 0 {
				return true
			}
			children = append(children, header.Hash)
		}
		parents = children
	}
	return false
}

// IsOverruled reports whether the round before child has a settled variant of a higher term, and no
// stored header shows that a still higher term continued child. child is then a deposed publisher's.
func IsOverruled(source Store, child *round.Header) bool {
	chain := Chain{ReadHeader: source.ReadHeader, ListVariants: func(number round.Number) []Variant {
		stored, _, _ := FindVariant(source, round.ID{Number: number})
		return stored.Variants
	}}
	return slices.ContainsFunc(chain.ListVariants(child.Number-1), func(variant Variant) bool {
		if !variant.IsSettled() {
			return false
		}
		header, err := source.ReadHeader(round.ID{Number: child.Number - 1, Hash: variant.Hash})
		return err == nil && header.Term.Compare(child.Term) > 0 && !chain.isContinuedAfter(child.ID, header.Term)
	})
}
