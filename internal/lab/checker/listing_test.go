package checker

import (
	"slices"
	"testing"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
)

// addListing adds a list of all rounds, with the acknowledged submission and an unacknowledged one after it.
func (f *fixture) addListing(second float64) *history.Listing {
	f.Submissions[0].IsKeyed = true
	entries := slices.Repeat([]history.ListEntry{{Reference: f.Submissions[0].Reference, LastRound: 9}}, 2)
	entries[1].Reference.Digest[0]++
	f.Listings = append(f.Listings, history.Listing{
		Request: newRequest(second, history.OutcomeOK), FirstRound: 1, NextRound: 10, Entries: entries,
	})
	return &f.Listings[len(f.Listings)-1]
}

func (f *fixture) addShortListing(second float64) {
	listing := f.addListing(second)
	listing.NextRound, listing.Entries = 9, nil
}

func TestListingRules(t *testing.T) {
	publishAgain := func(f *fixture) {
		reference := f.Submissions[0].Reference
		reference.Round = f.addTerm(2, acknowledgedRound, 120).GetID()
		listing := f.addListing(121)
		listing.NextRound, listing.Entries[1] = 11, history.ListEntry{Reference: reference, LastRound: 10}
	}
	runAcknowledgedCases(t, promiseAcknowledgement, []historyCase{
		{"list grows", "", func(f *fixture) { f.addShortListing(110); f.addListing(111); f.addListing(125) }},
		{"entry is retracted", "disagree", func(f *fixture) {
			entries := f.addListing(110).Entries
			f.addListing(111).Entries = entries[:1]
		}},
		{"order changes", "disagree", func(f *fixture) { f.addListing(110); slices.Reverse(f.addListing(111).Entries) }},
		{"round is skipped before the reply", "omits acknowledged", func(f *fixture) { f.addListing(108.5).Entries = nil }},
		{"entry is repeated", "twice", func(f *fixture) { entries := f.addListing(110).Entries; entries[1] = entries[0] }},
		{"entry was never released", "does not end", func(f *fixture) {
			f.addListing(110).Entries[1].Reference.Round.Hash[5]++
		}},
		{"rounds are out of order", "not in the order", func(f *fixture) { f.addListing(110).Entries[1].LastRound = 8 }},
		{"future round is passed", "never released", func(f *fixture) { f.addListing(110).NextRound = 11 }},
		{"list ends early", "ended before round 9", func(f *fixture) { f.addShortListing(122) }},
		{"list ends early without custodians", "", func(f *fixture) { f.killMembers(33); f.addShortListing(122) }},
		{"retry is published again", "published again", publishAgain},
		{"retry after the window", "", func(f *fixture) { f.Run.RetentionRounds = 1; publishAgain(f) }},
	})
}
