package reader

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
)

const (
	// auditPageCount is the number of header pages with rows that cells are drawn from.
	auditPageCount = 32
	// maxAuditedGapRounds bounds the given-up rounds of one gap that cells are drawn from.
	maxAuditedGapRounds = 1024
)

// selectRounds sets headers and the range of the inventory.
func (a *auditRun) selectRounds(ctx context.Context, newest *round.Header) error {
	newestAge := a.scheduler.getTime().Sub(newest.ReleasedAt)
	first, err := a.FindFloor(ctx, a.committed)
	if err != nil {
		return err
	}
	lastSettled := coverage.GetLastSettledRound(a.GetNetwork().Interval, newest.Number, newestAge)
	var decided checkpoint.Contents
	if a.committed != nil {
		decided = a.committed.Contents
	}
	var numbers []round.Number
	// The publisher key can sign any number, so at most a window of undecided rounds is audited.
	firstUndecided := max(first, decided.Round.Number+1, newest.Number-min(newest.Number, a.GetNetwork().RetentionRounds)+1)
	for number := lastSettled; number >= firstUndecided; number-- {
		numbers = append(numbers, number)
	}
	for number := decided.Round.Number; number >= first; number-- {
		// A long gap is probably a skip of numbers, whose rounds never existed.
		if number = min(number, decided.SkipGap(round.ID{Number: number}).Number+maxAuditedGapRounds); number >= first {
			numbers = append(numbers, number)
		}
	}
	slices.Reverse(numbers)
	a.inventory.numbers, a.inventory.rounds = numbers, make([]columnClaims, len(numbers))
	for index, number := range numbers {
		for claims := &a.inventory.rounds[index]; a.isAborted(number) && !claims.isSaturated(); {
			claims.addClaim(round.AllColumns()) // No member is asked for it.
		}
	}
	return a.drawHeaders(ctx, a.inventory.listPages(lastSettled))
}

// drawHeaders takes the rounds with rows, and one variant or a counted one, of the oldest page of the
// window and of random other pages. Old rounds are the likeliest to be dropped.
func (a *auditRun) drawHeaders(ctx context.Context, pages [][]round.Number) error {
	later := pages[min(1, len(pages)):]
	a.scheduler.newRandom().Shuffle(len(later), func(i, j int) { later[i], later[j] = later[j], later[i] })
	for index, usefulCount := 0, 0; index < len(pages) && usefulCount < auditPageCount; index++ {
		earlierCount := len(a.headers)
		page, err := a.readHeaderPage(ctx, pages[index])
		if err != nil {
			return err
		}
		var child *round.Header
		for _, number := range slices.Backward(pages[index]) {
			if child = a.selectVariant(ctx, number, page[number], child); child != nil && child.RowCount() > 0 {
				a.headers = append(a.headers, child)
			}
		}
		if len(a.headers) > earlierCount {
			usefulCount++
		}
	}
	slices.SortFunc(a.headers, func(x, y *round.Header) int { return cmp.Compare(x.Number, y.Number) })
	return nil
}

// selectVariant returns the only one of variants or the counted one, or nil. later is the result for a higher round, or nil.
func (a *auditRun) selectVariant(ctx context.Context, number round.Number, variants []*round.Header, later *round.Header) *round.Header {
	if len(variants) == 1 {
		return variants[0]
	}
	if len(variants) == 0 || a.committed == nil || !a.committed.CountsRound(number) {
		return nil
	}
	id := round.ID{Number: number}
	if later != nil && later.Number == number+1 && a.committed.CountsRound(later.Number) {
		id = later.GetParentID()
	}
	if index := slices.IndexFunc(variants, func(variant *round.Header) bool { return variant.ID == id }); index >= 0 {
		return variants[index]
	}
	header, _ := a.ReadHeader(ctx, id) // The inventory still covers a round without a header.
	return header
}

// readHeaderPage returns the variants of each round. It asks further nodes until it has every
// round, so that a node cannot keep a round out of the audit by omitting its header. It starts
// with the currentNodes that have reached the page's end, because any number of nodes behind a
// partition can share a superseded variant, or lack the later rounds.
func (a *auditRun) readHeaderPage(ctx context.Context, numbers []round.Number) (map[round.Number][]*round.Header, error) {
	first, count := numbers[0], int(numbers[len(numbers)-1]-numbers[0])+1
	var known []*round.Header
	replyCount := 0
	isComplete := func() bool {
		mayBeSuperseded := slices.ContainsFunc(known, func(header *round.Header) bool { return header.Term != a.newestTerm })
		return len(GroupHeaders(known)) == count && (!mayBeSuperseded || replyCount > 1)
	}
	askNodes := func(listNodes func() []*membership.Record) error {
		// The search waits for each silent node in turn.
		ctx, cancel := a.withTimeout(ctx, max(a.timeout, DefaultTimeout), fmt.Sprintf("no node supplied the headers from round %d on", first))
		defer cancel()
		_, err := a.collectHeadersFrom(ctx, listNodes, first, count, absenceQuorum, func(headers []*round.Header) bool {
			known = appendNewHeaders(known, headers)
			replyCount++
			return isComplete()
		})
		return err
	}
	var current []*membership.Record
	for _, node := range a.currentNodes {
		if node.newestRound >= min(numbers[len(numbers)-1], a.newestRound) {
			current = append(current, node.record)
		}
	}
	if len(current) > 0 && !a.areCurrentNodesSilent.Load() && askNodes(func() []*membership.Record { return slices.Clone(current) }) != nil {
		a.areCurrentNodesSilent.Store(true)
	}
	var err error
	if !isComplete() && replyCount < absenceQuorum {
		err = askNodes(a.listKnownNodes)
	}
	return GroupHeaders(known), err
}
