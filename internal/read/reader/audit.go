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
)

// auditWorkerCount custodians are checked at a time, each with one request.
const auditWorkerCount = maxConnections / 2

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
	// AreCommitsStalled is set if enough members and a publisher answer, but no round is committed. Report's quorum is then unconfirmed.
	AreCommitsStalled bool `json:"commits_stalled,omitempty"`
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
		err = a.runWithReach(ctx, func(ctx context.Context) error { return a.confirmLoss(ctx, records, unrecoverable) })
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
	a.checkCommits(ctx, &result)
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
