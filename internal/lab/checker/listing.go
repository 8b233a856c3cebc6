package checker

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
)

// checkListings verifies that every reader sees one order that only grows, with
// each acknowledged submission exactly once, and that a retry is published once.
func (c *checker) checkListings() {
	var published []round.Reference
	for _, submission := range c.Submissions {
		if submission.Outcome == history.OutcomeOK {
			published = append(published, submission.Reference)
		}
	}
	order := map[round.Number][]history.ListEntry{}
	for _, listing := range c.Listings {
		c.checkOrder(listing, order)
		c.checkCompleteness(listing)
		for _, entry := range listing.Entries {
			published = append(published, entry.Reference)
		}
	}
	c.checkPublishedOnce(published)
}

// checkOrder compares a listing with order, the entries of each round so far, and adds its new rounds.
func (c *checker) checkOrder(listing history.Listing, order map[round.Number][]history.ListEntry) {
	remaining := listing.Entries
	for number := listing.FirstRound; number < listing.NextRound; number++ {
		if len(c.rounds[number]) == 0 {
			c.addViolation(promiseAcknowledgement, nil, number, listing.End, "a list passed a round that was never released")
			return
		}
		count := 0
		for ; count < len(remaining) && remaining[count].LastRound == number; count++ {
			if reference := remaining[count].Reference; slices.Contains(remaining[:count], remaining[count]) ||
				c.findLastRound(reference) != number {
				c.addViolation(promiseAcknowledgement, nil, number, listing.End,
					"a list has %v twice, or in a round in which it does not end", reference)
			}
		}
		if earlier, isListed := order[number]; isListed && !slices.Equal(earlier, remaining[:count]) {
			c.addViolation(promiseAcknowledgement, nil, number, listing.End,
				"two lists disagree about this round: one has %d entries, and another %d or another order", len(earlier), count)
		}
		order[number], remaining = remaining[:count], remaining[count:]
	}
	if len(remaining) > 0 || listing.NextRound < listing.FirstRound {
		c.addViolation(promiseAcknowledgement, nil, listing.FirstRound, listing.End,
			"a list is not in the order of its rounds")
	}
}

// findLastRound returns the round in which reference ends, or 0.
func (m *model) findLastRound(reference round.Reference) round.Number {
	if rounds := m.ListReferenceRounds(reference); len(rounds) > 0 {
		return rounds[len(rounds)-1].Round
	}
	return 0
}

// checkCompleteness verifies that a listing omits no acknowledged submission, and
// that it reaches those from more than a round ago if the network lets it. A follower
// asks only a few random nodes in each call, so it has the liveness limit.
func (c *checker) checkCompleteness(listing history.Listing) {
	period := span{listing.At.Add(-c.roundTime), listing.End}
	if listing.IsFollower {
		period.start = listing.At.Add(-c.getLivenessLimit())
	}
	for _, submission := range c.Submissions {
		if !submission.IsKeyed || submission.Outcome != history.OutcomeOK {
			continue
		}
		entry := history.ListEntry{Reference: submission.Reference, LastRound: c.findLastRound(submission.Reference)}
		if listing.HasRound(entry.LastRound) && !slices.Contains(listing.Entries, entry) {
			c.addViolation(promiseAcknowledgement, nil, entry.LastRound, listing.End,
				"a list omits acknowledged submission %d", submission.Number)
		}
		if entry.LastRound >= listing.NextRound && submission.End < period.start && c.canList(listing.NextRound, period) {
			c.addViolation(promiseAcknowledgement, nil, entry.LastRound, listing.End,
				"a list ended before round %d, %v after the acknowledgement: %s %s",
				listing.NextRound, listing.At.Sub(submission.End), listing.Outcome, listing.Error)
		}
	}
}

// canList reports whether round first was retained, and the condition of promise 5 held, throughout period.
func (m *model) canList(first round.Number, period span) bool {
	released, _ := m.findRound(first, round.Hash{}, period.end)
	return released != nil && m.isRetained(released, period.end) && m.hasHalfOfCustodians(released, period)
}

// checkPublishedOnce verifies that the same bytes got no second reference while the first was retained.
// The lab repeats bytes only in a retry.
func (c *checker) checkPublishedOnce(references []round.Reference) {
	slices.SortStableFunc(references, func(a, b round.Reference) int {
		return cmp.Compare(a.Round.Number, b.Round.Number)
	})
	byDigest := map[round.Hash]round.Reference{}
	for _, reference := range references {
		earlier := byDigest[reference.Digest]
		first, _ := c.findVariant(earlier.Round)
		second, _ := c.findVariant(reference.Round)
		if earlier != reference && first != nil && second != nil && c.isRetained(first, second.At) {
			c.addViolation(promiseAcknowledgement, c.nodes[second.Node], second.Round, second.At,
				"a retry of %d bytes was published again, after round %d", reference.Length, first.Round)
		}
		byDigest[reference.Digest] = reference
	}
}
