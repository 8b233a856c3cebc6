package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/release"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

const (
	// auditWorkerCount custodians are checked at a time, each with one request.
	auditWorkerCount = maxConnections / 2
	// auditPageCount is the number of header pages with rows that cells are drawn from.
	auditPageCount = 32
	// maxAuditedGapRounds bounds the given-up rounds of one gap that cells are drawn from.
	maxAuditedGapRounds = 1024
)

var (
	errRoundReturned    = fmt.Errorf("%w: rounds that seemed lost became readable during the audit; repeat it", ErrUnavailable)
	errIncompleteSearch = errors.New("the search for lost rounds is incomplete")
	errMembersMissed    = fmt.Errorf("%w: enough members were up during the audit, but too few members answered this client", ErrUnavailable)
)

// AuditOptions configure Reader.Audit.
type AuditOptions struct {
	// CellCount is the number of cells to read from each member.
	CellCount int
	// ChecksAllRounds adds a spot check of every retained round that counts.
	ChecksAllRounds bool
	// SampleCount, if not 0, is the number of random members to check besides those of AuditSample.SelectedCount. A
	// sample grows until each column has MinCustodianCount of Audit.CountCustodians, and never proves a round lost.
	SampleCount, MinCustodianCount int
}

// Audit is the result of spot-checking the members.
type Audit struct {
	// Sample is nil if every member was checked.
	Sample      *AuditSample `json:"sample,omitempty"`
	NewestRound round.Number `json:"newest_round"`
	// RoundCount is the number of rounds that the cells were drawn from. If it is
	// 0, no retained round has rows, and members were only dialed.
	RoundCount int `json:"round_count"`
	CheckCount int `json:"check_count"`
	// WindowRoundCount is the number of rounds that were looked up in the members' inventories.
	WindowRoundCount int `json:"window_round_count"`
	// Of those, ClaimedRoundCount rest on the inventories alone, and SpotCheckedRoundCount have each passed a read of
	// at least MinCellsPerRound cells of one row. No round is read in full, so either kind can hide damage.
	ClaimedRoundCount     int `json:"claimed_round_count"`
	SpotCheckedRoundCount int `json:"spot_checked_round_count"`
	MinCellsPerRound      int `json:"min_cells_per_round"`
	// AreAllRoundsChecked is AuditOptions.ChecksAllRounds.
	AreAllRoundsChecked bool `json:"all_rounds_checked"`
	// LostRounds cannot be recovered from the members that answered. Each counts, or is
	// sealed or certified and not given up.
	LostRounds []round.Number `json:"lost_rounds"`
	// UndecidedRounds cannot be recovered either, and follow the newest checkpoint that was
	// found. Only silent members can have their seals, and a checkpoint that counts them.
	UndecidedRounds []round.Number `json:"undecided_rounds"`
	// UnobtainableRounds adds the other rounds that were found with fewer than 64
	// columns. They count against no member.
	UnobtainableRounds []round.Number `json:"unobtainable_rounds"`
	// ConflictingMembers have proven an update that conflicts with the auditor's. Report counts them as down.
	ConflictingMembers []identity.NodeID `json:"conflicting_members,omitempty"`
	coverage.Report
	Roster []coverage.RosterEntry `json:"roster"`
	// AnnouncedRelease is nil unless the registry has one.
	AnnouncedRelease *release.Announcement `json:"announced_release,omitempty"`
}

// auditRun is the state that the checks of one audit share.
type auditRun struct {
	*Reader
	options     AuditOptions
	concurrency searchConcurrency
	startedAt   time.Time
	// committed is nil if the network has no checkpoint.
	committed   *checkpoint.Checkpoint
	newestRound round.Number
	newestTerm  round.Term
	// currentNodes reported a header of newestTerm. areCurrentNodesSilent is set once none of them has answered a request.
	currentNodes          []currentNode
	areCurrentNodesSilent atomic.Bool
	// abort ends the audit with an error.
	abort context.CancelCauseFunc
	// headers are those that the members' cells are drawn from, in ascending order.
	headers   []*round.Header
	inventory inventory
	// liveMembers are the members that answered, in the order in which their checks ended.
	liveMembers []*membership.Record
	// evidence is complete once findLostRounds has returned.
	evidence roundEvidence
	// rowReads maps a round number to its *rowRead.
	rowReads sync.Map
	// lostIDs maps the number of a lost or undecided round to its round.ID, if a node supplied its header.
	lostIDs sync.Map
}

// memberCheck is the progress of one member's check, which resumes at the request that timed out.
type memberCheck struct {
	finding coverage.Finding
	// cellCount cells have been requested. unanswered is the header of the last, which is cell, if that timed out.
	cellCount  int
	unanswered *round.Header
	cell       coverage.Cell
	// inventoryIndex is the first index of the audit's inventory that lacks the member's claims.
	inventoryIndex              int
	areCellsChecked, isComplete bool
}

// hasInventory reports whether the member's claims count.
func (c *memberCheck) hasInventory() bool {
	return c.areCellsChecked && c.finding.Outcome != coverage.OutcomeInvalid
}

// rowRead is an attempt to read one row of a round. isComplete is valid once finished is closed.
type rowRead struct {
	finished   chan struct{}
	isComplete bool
}

// Audit reads random cells from the members, from rounds spread over the retention
// window, and stops at a member's first failure. It finds lost rounds in the members'
// inventories. Options.Timeout applies to each dial and each cell.
func (r *Reader) Audit(ctx context.Context, options AuditOptions) (Audit, error) {
	defer r.watchLink()()
	for {
		result, err := r.repeatAudit(ctx, options)
		sampleCount, isNeeded := result.getNextSampleCount(options.MinCustodianCount)
		if err != nil || !isNeeded {
			return result, err
		}
		options.SampleCount = sampleCount
	}
}

// repeatAudit repeats an audit that this client's link may have spoiled.
func (r *Reader) repeatAudit(ctx context.Context, options AuditOptions) (result Audit, err error) {
	for _, concurrency := range searchConcurrencies {
		if errors.Is(err, errMembersMissed) { // The next attempt must be able to dial the members that have failed.
			if err := r.Sleep(ctx, dialRetryDelay); err != nil {
				return Audit{}, err
			}
		}
		if result, err = r.runAudit(ctx, options, concurrency); errors.Is(err, errIncompleteSearch) {
			r.discardPendingReplies()
		} else if !errors.Is(err, errMembersMissed) {
			break
		}
	}
	return result, err
}

// discardPendingReplies closes a client's connections, because the replies to canceled requests can fill its link for minutes.
func (r *Reader) discardPendingReplies() {
	if r.host.Store != nil {
		return
	}
	r.callEngine(func(engine *fetch.Engine) {
		peers := engine.GetContext().Peers
		for _, peer := range slices.Clone(peers.List()) {
			peers.Disconnect(peer.ID, "replies are no longer needed")
		}
	})
}

// confirmLoss reads random rounds of lost again, because a partial outage may have ended
// before the audit did. It returns errRoundReturned if one is readable.
func (a *auditRun) confirmLoss(ctx context.Context, lost []round.Number) error {
	// The reads must be able to dial the members that have failed.
	if err := a.Sleep(ctx, dialRetryDelay); err != nil {
		return err
	}
	// Concurrent reads can congest this client's link, which explains only the failure of a round that members claim.
	isDeficient := func(number round.Number) bool { return a.inventory.getClaims(number).isDeficient() }
	if err := a.readLostRounds(ctx, slices.DeleteFunc(slices.Clone(lost), isDeficient), 1); err != nil {
		return err
	}
	deficient := slices.DeleteFunc(slices.Clone(lost), func(number round.Number) bool { return !isDeficient(number) })
	return a.readLostRounds(ctx, deficient, roundWorkerCount)
}

// readLostRounds returns errRoundReturned if one of roundWorkerCount random rounds of lost is readable.
func (a *auditRun) readLostRounds(ctx context.Context, lost []round.Number, workerCount int) error {
	order := a.scheduler.newRandom().Perm(len(lost))
	return a.RunConcurrently(ctx, min(len(lost), roundWorkerCount), workerCount, func(ctx context.Context, index int) error {
		var isReadable bool
		err := a.confirmFailure(ctx, func() bool {
			header, err := a.readLostHeader(ctx, lost[order[index]])
			isReadable = err == nil && (header.RowCount() == 0 || a.canReadFirstRow(ctx, header))
			return isReadable
		})
		if isReadable {
			return errRoundReturned
		}
		return err
	})
}

// readLostHeader prefers the variant that was found lost, because a stale node may supply another.
func (a *auditRun) readLostHeader(ctx context.Context, number round.Number) (*round.Header, error) {
	stored, _ := a.lostIDs.LoadOrStore(number, round.ID{Number: number})
	id, _ := stored.(round.ID)
	return a.ReadHeader(ctx, id)
}

func (r *Reader) canReadFirstRow(ctx context.Context, header *round.Header) bool {
	request := &fetch.Request{Header: header, Columns: round.DataColumns(), Rows: round.RowRange{Count: 1}, Mode: fetch.ModeDecode}
	return r.tryRequest(ctx, request) == nil && request.IsComplete()
}

func (r *Reader) runAudit(ctx context.Context, options AuditOptions, concurrency searchConcurrency) (Audit, error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	directory, err := r.mergeDirectories(ctx)
	if err != nil {
		return Audit{}, err
	}
	newest, err := r.ReadNewestHeader(ctx)
	if err != nil && !errors.Is(err, errNoRound) {
		return Audit{}, err
	}
	a := &auditRun{Reader: r, options: options, concurrency: concurrency, startedAt: r.scheduler.getTime(), abort: abort}
	if newest, a.currentNodes = r.findCurrentNodes(ctx, newest); newest != nil {
		a.newestRound, a.newestTerm = newest.Number, newest.Term
	}
	if newest == nil {
		if err := r.checkNothingCommitted(ctx); err != nil {
			return Audit{}, err
		}
	}
	committees, err := r.readCommitteesAt(ctx, newest)
	if a.committed = r.getCheckpoint(); err == nil && newest != nil {
		err = a.selectRounds(ctx, newest)
	}
	if err != nil {
		return Audit{}, err
	}
	result := Audit{
		NewestRound: a.newestRound, RoundCount: len(a.headers),
		WindowRoundCount: len(a.inventory.rounds), AreAllRoundsChecked: options.ChecksAllRounds,
	}
	selection := r.selectAuditedMembers(directory, committees, options.SampleCount)
	records, findings := slices.Concat(selection.selected, selection.random), map[identity.NodeID]coverage.Finding{}
	checks := make([]memberCheck, len(records))
	var mutex sync.Mutex
	// The order is random, and the first members supply whole inventories.
	err = r.CheckMembers(ctx, records, auditWorkerCount, r.timeout, func(ctx context.Context, index int) bool {
		hasAnswered := a.auditMember(ctx, records[index], committees.Acting, &checks[index])
		mutex.Lock()
		defer mutex.Unlock()
		if hasAnswered {
			a.liveMembers = append(a.liveMembers, records[index])
		}
		return hasAnswered
	})
	for index, check := range checks {
		record := records[index]
		findings[record.NodeID] = check.finding
		result.CheckCount += check.cellCount
		if check.finding.IsLive && !check.isComplete {
			a.liveMembers = append(a.liveMembers, record)
		}
		if check.hasInventory() {
			a.inventory.addAdvertisedClaims(record, check.inventoryIndex)
		}
	}
	if err != nil {
		return Audit{}, err
	}
	result.LostRounds, result.UndecidedRounds, err = a.findLostRounds(ctx, a.listUnobtainableRounds(nil))
	unrecoverable := slices.Concat(result.LostRounds, result.UndecidedRounds)
	if err == nil && len(unrecoverable) > 0 && r.client != nil {
		err = a.runWithReach(ctx, func(ctx context.Context) error { return a.confirmLoss(ctx, unrecoverable) })
	}
	if errors.Is(err, ErrUnavailable) && !errors.Is(err, errPartialReach) {
		return Audit{}, fmt.Errorf("%w: %w", errIncompleteSearch, err)
	} else if err != nil {
		return Audit{}, err
	}
	result.ClaimedRoundCount, result.SpotCheckedRoundCount = int(a.evidence.claimedCount.Load()), a.evidence.spotCheckedCount
	result.MinCellsPerRound = a.evidence.minCellCount
	result.UnobtainableRounds = a.listUnobtainableRounds(unrecoverable)
	if result.ConflictingMembers, err = a.findConflicts(ctx); err != nil {
		return Audit{}, cmp.Or(context.Cause(ctx), err)
	}
	estimated, sample := selection.estimateFindings(findings)
	lookUpIn := func(findings map[identity.NodeID]coverage.Finding) func(identity.NodeID) coverage.Finding {
		return func(id identity.NodeID) coverage.Finding {
			if slices.Contains(result.ConflictingMembers, id) {
				return coverage.Finding{Outcome: coverage.OutcomeUnreachable}
			}
			return findings[id]
		}
	}
	result.Sample, result.Report = sample, coverage.BuildReport(directory, committees, lookUpIn(findings))
	result.Margins = coverage.AssessMargins(directory, committees, lookUpIn(estimated))
	result.Roster = coverage.BuildRoster(r.getRegistry(), directory, committees.Acting, lookUpIn(findings))
	result.AnnouncedRelease = release.Read(r.getRegistry())
	if err := a.checkMargins(ctx, directory, committees, estimated, &result.Margins); err != nil {
		return Audit{}, err
	}
	return result, context.Cause(ctx)
}

// findConflicts returns the live members with conflicting updates. It can adopt updates, so it follows the checks of rounds.
func (a *auditRun) findConflicts(ctx context.Context) ([]identity.NodeID, error) {
	if a.GetNetwork().GetConfigurationVersion() == 0 {
		return nil, nil
	}
	return a.ListConflictingMembers(ctx, slices.Clone(a.liveMembers))
}

// checkNothingCommitted is for a caller that has found no header. A node that has lost its log still has its checkpoint.
func (r *Reader) checkNothingCommitted(ctx context.Context) error {
	nodes := r.listKnownNodes()
	order := r.scheduler.newRandom().Perm(len(nodes))
	err := r.RunConcurrently(ctx, min(len(nodes), currentSampleCount), currentSampleCount, func(_ context.Context, index int) error {
		_, _ = r.readProofFrom(nodes[order[index]]) // The audit reports a node that fails.
		return nil
	})
	committed := r.getCheckpoint()
	if err != nil || committed == nil || committed.Round.Number == 0 {
		return err
	}
	// The first round may have been committed meanwhile, which the next attempt finds.
	return fmt.Errorf("%w: %w: rounds up to %d are committed, but no node that answered has a header, so they cannot be recovered",
		errIncompleteSearch, ErrUnavailable, committed.Round.Number)
}

// isAborted reports whether the checkpoint says that a round does not count.
func (a *auditRun) isAborted(number round.Number) bool {
	return a.committed != nil && a.committed.IsAborted(number)
}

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

// drawHeaders takes the rounds with rows and one variant of the oldest page of the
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
		for _, variants := range page {
			if len(variants) == 1 && variants[0].RowCount() > 0 {
				a.headers = append(a.headers, variants[0])
			}
		}
		if len(a.headers) > earlierCount {
			usefulCount++
		}
	}
	slices.SortFunc(a.headers, func(x, y *round.Header) int { return cmp.Compare(x.Number, y.Number) })
	return nil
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

// runCheck is confirmFailure that aborts the audit if the auditor's link stays interrupted.
func (a *auditRun) runCheck(ctx context.Context, check func() (hasPassed bool)) {
	if err := a.confirmFailure(ctx, check); err != nil {
		a.abort(err)
	}
}

// auditMember continues check, and reports whether member has answered all of its requests.
func (a *auditRun) auditMember(ctx context.Context, member *membership.Record, acting *membership.Committee, check *memberCheck) bool {
	if !check.areCellsChecked {
		a.runCheck(ctx, func() bool {
			check.finding = a.checkCells(ctx, member, check)
			check.areCellsChecked = check.finding.Outcome != coverage.OutcomeUnreachable && check.finding.Outcome != coverage.OutcomeSilent
			return check.areCellsChecked
		})
		check.finding.CheckedAt = a.scheduler.getTime()
	}
	check.isComplete = check.areCellsChecked
	if check.hasInventory() {
		check.inventoryIndex, check.isComplete = a.readInventory(ctx, member, &a.inventory, check.inventoryIndex)
	}
	if !check.finding.IsDown() && !check.finding.IsVoteRecovering {
		var err error
		check.finding.IsVoteRecovering, err = a.isVoteRecovering(ctx, member, acting)
		check.isComplete = check.isComplete && !isUnanswered(err)
	}
	return check.isComplete
}

// isUnanswered reports whether a request to one member ended with a timeout or a failed dial.
func isUnanswered(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, errDialFailed)
}

// isVoteRecovering reports whether member is a voter of the newest term, and states that it lacks its vote.
func (a *auditRun) isVoteRecovering(ctx context.Context, member *membership.Record, acting *membership.Committee) (bool, error) {
	if !member.CanVote() || !acting.HasSeat(member.NodeID) || acting.Hash != a.newestTerm.Committee || !a.newestTerm.IsSealing() {
		return false, nil
	}
	ctx, cancel := a.withTimeout(ctx, a.timeout, "no reply")
	defer cancel()
	reply, err := a.ReadHeadersFrom(ctx, member, 0, 1)
	return err == nil && !reply.IsVoteIntact, err
}

// checkCells draws one round from each of CellCount equal parts of a.headers. It requests an unanswered
// cell again, so that a member which lacks that cell gains nothing from its silence.
func (a *auditRun) checkCells(ctx context.Context, custodian *membership.Record, check *memberCheck) coverage.Finding {
	if len(a.headers) == 0 && !a.isReachable(ctx, custodian) {
		return coverage.Finding{Outcome: coverage.OutcomeUnreachable}
	}
	finding, random := coverage.Finding{IsLive: true}, a.scheduler.newRandom()
	for check.unanswered != nil || check.cellCount < a.options.CellCount && len(a.headers) > 0 {
		header := check.unanswered
		if check.unanswered = nil; header == nil {
			header = a.headers[(check.cellCount*len(a.headers)+random.IntN(len(a.headers)))/a.options.CellCount]
			check.cell = coverage.DrawCell(random, custodian, header)
			check.cellCount++
		}
		switch outcome := a.checkCell(ctx, custodian, header, check.cell); {
		case outcome == coverage.OutcomePassed:
			finding.Outcome = outcome
		case outcome == coverage.OutcomeUnreachable:
			check.unanswered = header
			return coverage.Finding{Outcome: outcome}
		case outcome == coverage.OutcomeSilent:
			check.unanswered = header
			return coverage.Finding{IsLive: true, Outcome: outcome, Cell: check.cell}
		case outcome == coverage.OutcomeBackfilling && !a.isObtainable(ctx, header):
		case outcome != coverage.OutcomeRefused || !a.hasProvenExpiry(custodian, header.Number):
			return coverage.Finding{IsLive: true, Outcome: outcome, Cell: check.cell}
		}
	}
	return finding
}

// isObtainable reports whether one row of a round can be read. No custodian answers
// for a round that the publisher withheld.
func (a *auditRun) isObtainable(ctx context.Context, header *round.Header) bool {
	stored, isStarted := a.rowReads.LoadOrStore(header.Number, &rowRead{finished: make(chan struct{})})
	read, _ := stored.(*rowRead)
	if !isStarted {
		a.runCheck(ctx, func() bool {
			read.isComplete = a.canReadFirstRow(ctx, header)
			return read.isComplete
		})
		close(read.finished)
	}
	_, err := receiveValue(ctx, a.Reader, read.finished)
	return err == nil && read.isComplete
}

// listUnobtainableRounds returns lost and the rounds for which isObtainable was false, in ascending order.
func (a *auditRun) listUnobtainableRounds(lost []round.Number) []round.Number {
	numbers := append([]round.Number{}, lost...)
	for key, stored := range a.rowReads.Range {
		number, _ := key.(round.Number)
		if read, _ := stored.(*rowRead); !read.isComplete && number >= a.getFloor() {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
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
