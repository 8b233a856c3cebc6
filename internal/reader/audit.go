package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/coverage"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// auditWorkerCount custodians are checked at a time, each with one request.
	auditWorkerCount = maxConnections / 2
	// auditPageCount is the number of header pages with rows that cells are drawn from.
	auditPageCount = 32
)

// Audit is the result of spot-checking every member.
type Audit struct {
	NewestRound round.Number `json:"newest_round"`
	// RoundCount is the number of rounds that the cells were drawn from. If it is
	// 0, no retained round has rows, and members were only dialed.
	RoundCount int `json:"round_count"`
	CheckCount int `json:"check_count"`
	// UnobtainableRounds were drawn, and have fewer than 64 columns in the whole
	// network. They count against no member.
	UnobtainableRounds []round.Number `json:"unobtainable_rounds"`
	coverage.Report
}

// auditPlan is the input that the checks of one audit share.
type auditPlan struct {
	// headers is in ascending order.
	headers     []*round.Header
	newestRound round.Number
	startedAt   time.Time
	cellCount   int
	// obtainable maps a round number to a function that reports whether 64 of its columns exist.
	obtainable *sync.Map
}

// Audit reads up to cellCount random cells from every member, from rounds spread
// over the retention window, and stops at a member's first failure.
// Options.Timeout applies to each dial and each cell.
func (r *Reader) Audit(ctx context.Context, cellCount int) (Audit, error) {
	directory, err := r.RefreshDirectory(ctx)
	if err != nil {
		return Audit{}, err
	}
	plan := auditPlan{startedAt: time.Now(), cellCount: cellCount, obtainable: new(sync.Map)}
	if newest, err := r.ReadNewestHeader(ctx); err == nil {
		plan.newestRound = newest.Number
		plan.headers, err = r.drawAuditHeaders(ctx, newest)
		if err != nil {
			return Audit{}, err
		}
	} else if !errors.Is(err, errNoRound) {
		return Audit{}, err
	}
	result := Audit{NewestRound: plan.newestRound, RoundCount: len(plan.headers)}
	findings := map[identity.NodeID]coverage.Finding{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(auditWorkerCount)
	for _, record := range directory.ListRecords() {
		group.Go(func() error {
			finding, checkCount := r.auditCustodian(ctx, plan, record)
			finding.CheckedAt = time.Now()
			mutex.Lock()
			defer mutex.Unlock()
			findings[record.NodeID] = finding
			result.CheckCount += checkCount
			return errors.Join(context.Cause(ctx), context.Cause(r.lifetime))
		})
	}
	if err := group.Wait(); err != nil {
		return Audit{}, err
	}
	result.UnobtainableRounds = plan.listUnobtainableRounds()
	r.directory.mutex.Lock()
	committee := r.directory.registry.GetCommittee()
	r.directory.mutex.Unlock()
	result.Report = coverage.BuildReport(directory, committee, func(id identity.NodeID) coverage.Finding { return findings[id] })
	return result, nil
}

// drawAuditHeaders returns the rounds with rows and one variant of the oldest
// page of the window and of random other pages. Old rounds are the likeliest to
// be dropped.
func (r *Reader) drawAuditHeaders(ctx context.Context, newest *round.Header) (headers []*round.Header, err error) {
	first, last := coverage.GetAuditableRange(r.GetNetwork().Parameters, newest.Number, time.Since(newest.ReleasedAt))
	if first > last {
		return nil, nil
	}
	pages := newSecretRandom().Perm(int((last-first)/wire.MaxRoundsPerRequest) + 1)
	oldestIndex := slices.Index(pages, 0)
	pages[0], pages[oldestIndex] = 0, pages[0]
	for index, usefulCount := 0, 0; index < len(pages) && usefulCount < auditPageCount; index++ {
		start := first + uint64(pages[index])*wire.MaxRoundsPerRequest
		page, err := r.readHeaderPage(ctx, start, int(min(wire.MaxRoundsPerRequest, last-start+1)))
		if err != nil {
			return nil, err
		}
		if len(page) > 0 {
			headers, usefulCount = append(headers, page...), usefulCount+1
		}
	}
	slices.SortFunc(headers, func(a, b *round.Header) int { return cmp.Compare(a.Number, b.Number) })
	return headers, nil
}

// readHeaderPage asks further nodes until it has every round, so that a node
// cannot keep a round out of the audit by omitting its header.
func (r *Reader) readHeaderPage(ctx context.Context, first round.Number, count int) ([]*round.Header, error) {
	// The search waits for each silent node in turn.
	ctx, cancel := r.withTimeout(ctx, max(r.timeout, DefaultTimeout), fmt.Sprintf("no node supplied the headers from round %d on", first))
	defer cancel()
	countVariants := func(headers []*round.Header) map[round.Number]int {
		counts := map[round.Number]int{}
		for _, header := range headers {
			counts[header.Number]++
		}
		return counts
	}
	isComplete := func(headers []*round.Header) bool { return len(countVariants(headers)) == count }
	answers, err := r.collectHeaders(ctx, first, count, absenceQuorum, isComplete)
	headers := answers.headers
	counts := countVariants(headers)
	return slices.DeleteFunc(headers, func(header *round.Header) bool { return header.RowCount() == 0 || counts[header.Number] > 1 }), err
}

// auditCustodian draws one round from each of plan.cellCount equal parts of plan.headers.
func (r *Reader) auditCustodian(ctx context.Context, plan auditPlan, custodian *membership.Record) (finding coverage.Finding, checkCount int) {
	if len(plan.headers) == 0 && !r.isReachable(ctx, custodian) {
		return coverage.Finding{Outcome: coverage.OutcomeUnreachable}, 0
	}
	finding.IsLive = true
	random := newSecretRandom()
	for ; checkCount < plan.cellCount && len(plan.headers) > 0; checkCount++ {
		header := plan.headers[(checkCount*len(plan.headers)+random.IntN(len(plan.headers)))/plan.cellCount]
		cell := coverage.DrawCell(random, custodian, header)
		switch outcome := r.checkCell(ctx, custodian, header, cell); {
		case outcome == coverage.OutcomePassed:
			finding.Outcome = outcome
		case outcome == coverage.OutcomeUnreachable:
			return coverage.Finding{Outcome: outcome}, checkCount + 1
		case outcome == coverage.OutcomeBackfilling && !r.isObtainable(ctx, plan, header):
		case outcome != coverage.OutcomeRefused || !plan.mayHaveExpired(r.GetNetwork().Parameters, cell.Round):
			return coverage.Finding{IsLive: true, Outcome: outcome, Cell: cell}, checkCount + 1
		}
	}
	return finding, checkCount
}

func (p auditPlan) mayHaveExpired(parameters round.Parameters, number round.Number) bool {
	first, _ := coverage.GetAuditableRange(parameters, p.newestRound+uint64(time.Since(p.startedAt)/parameters.Interval), 0)
	return number < first
}

// isObtainable reports whether one row of a round can be read. No custodian answers
// for a round that the publisher withheld.
func (r *Reader) isObtainable(ctx context.Context, plan auditPlan, header *round.Header) bool {
	stored, _ := plan.obtainable.LoadOrStore(header.Number, sync.OnceValue(func() bool {
		request := &fetch.Request{Header: header, Columns: round.DataColumns(), Rows: round.RowRange{Count: 1}, Mode: fetch.ModeDecode}
		return r.tryRequest(ctx, request) == nil && request.IsComplete()
	}))
	check, _ := stored.(func() bool)
	return check()
}

// listUnobtainableRounds returns the rounds for which isObtainable was false, in ascending order.
func (p auditPlan) listUnobtainableRounds() []round.Number {
	numbers := []round.Number{}
	for _, header := range p.headers {
		stored, _ := p.obtainable.Load(header.Number)
		if check, isChecked := stored.(func() bool); isChecked && !check() {
			numbers = append(numbers, header.Number)
		}
	}
	return numbers
}

func (r *Reader) isReachable(ctx context.Context, peer *membership.Record) bool {
	ctx, cancel := r.withTimeout(ctx, r.timeout, "no reply")
	defer cancel()
	_, err := r.ReadHeadersFrom(ctx, peer, 0, 1)
	return !errors.Is(err, errDialFailed)
}

func (r *Reader) checkCell(ctx context.Context, custodian *membership.Record, header *round.Header, cell coverage.Cell) coverage.Outcome {
	ctx, cancel := r.withTimeout(ctx, r.timeout, "no reply")
	defer cancel()
	switch status, err := r.ReadColumnFrom(ctx, custodian, header, cell.Column, cell.GetRows()); {
	case err == nil:
		return coverage.ClassifyReply(status, true)
	case errors.Is(err, ErrInvalidReply):
		return coverage.OutcomeInvalid
	case errors.Is(err, errDialFailed):
		return coverage.OutcomeUnreachable
	default:
		return coverage.OutcomeSilent
	}
}
