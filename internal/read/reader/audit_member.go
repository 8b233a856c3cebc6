package reader

import (
	"context"
	"errors"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
)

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
