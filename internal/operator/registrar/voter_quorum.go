package registrar

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

const replacementRemedy = "name those that are gone for good in 'colonnade network update --replace-committee'"

// pollStep describes one wait for the voters.
type pollStep struct {
	request *wire.ReservationRequest
	timeout time.Duration
	// checkAbort, if not nil, ends the wait with its error.
	checkAbort func() error
	// checkQuorum is nil once the wait is over.
	checkQuorum func() error
}

// waitForVoters repeats a request until enough voters have answered it.
func (p *voterPoll) waitForVoters(ctx context.Context, step pollStep) error {
	for startedAt, includesSilent := time.Now(), false; ; time.Sleep(pollInterval) {
		p.askVoters(ctx, step.request, includesSilent)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if step.checkAbort != nil {
			if err := step.checkAbort(); err != nil {
				return err
			}
		}
		// A voter supplies a new registry key only once it has that key's registry.
		err, elapsed := step.checkQuorum(), time.Since(startedAt)
		if err == nil && (!p.hasUnprovenReply || elapsed > pollTimeout) || elapsed > p.members.scaleWaitTimeout(step.timeout) {
			return err
		}
		if includesSilent = !p.isRecovery && (elapsed > pollTimeout || p.checkReservingQuorum(isAnyReply) != nil); includesSilent {
			p.addNewRecords(ctx)
		}
	}
}

func isAnyReply(*wire.ReservationReply) bool { return true }

// voteCount counts the replies of one committee that meet a condition.
type voteCount struct {
	voterCount, matchCount, intactCount int
	// missingCount counts the other voters that are still registered.
	missingCount int
}

func (p *voterPoll) countVotes(committee *membership.Committee, isMatch func(*wire.ReservationReply) bool) (count voteCount) {
	for _, id := range committee.ListVoters(p.members.directory) {
		count.voterCount++
		switch reply := p.replies[id]; {
		case reply != nil && isMatch(reply) && !p.hasUnknownSuccessor(reply):
			if count.matchCount++; reply.IsVoteIntact {
				count.intactCount++
			}
		case p.registry == nil || p.registry.HasMember(id):
			count.missingCount++
		}
	}
	return count
}

// reaches accepts half of the voters if the others have left the registry, as an election does.
func (c voteCount) reaches(quorum int) bool {
	return c.matchCount >= quorum || 2*c.matchCount >= c.voterCount && c.missingCount == 0
}

func (p *voterPoll) checkReservingQuorum(isMatch func(*wire.ReservationReply) bool) error {
	if p.isRecovery {
		if len(p.replies) > 0 && !slices.ContainsFunc(slices.Collect(maps.Values(p.replies)), isMatch) {
			return errors.New("no member has stored the reservation")
		}
		return nil
	}
	for _, committee := range p.listCommittees() {
		count := p.countVotes(committee, isMatch)
		if quorum := membership.GetElectionQuorum(count.voterCount); !count.reaches(quorum) {
			return fmt.Errorf("%d of the %d voters answered, and a change needs %d; %s", count.matchCount, count.voterCount, quorum,
				p.members.chooseRemedy("start more of them, or "+replacementRemedy))
		}
		signerCount := p.members.checkpoints.proof.CountPossibleSigners(committee, p.members.directory)
		if count.missingCount > 0 && !p.acceptsLostVotes && !membership.IntersectsEveryQuorum(count.intactCount, signerCount) {
			return fmt.Errorf("only %d of the %d voters answered from intact disks, and the %d silent ones may have a later change; %s",
				count.intactCount, count.voterCount, count.missingCount,
				p.members.chooseRemedy("start them and run 'colonnade network launch', or "+replacementRemedy))
		}
	}
	return nil
}

func (p *voterPoll) checkStoringQuorum(isMatch func(*wire.ReservationReply) bool) error {
	for _, committee := range p.listCommittees() {
		count := p.countVotes(committee, isMatch)
		if quorum := membership.GetQuorum(count.voterCount); !p.isRecovery && !count.reaches(quorum) {
			return fmt.Errorf("%d of the %d voters have stored it, expected %d", count.matchCount, count.voterCount, quorum)
		}
	}
	return nil
}

// checkActingRegistry returns errOutdated if the acting committee is that of a registry that no node has supplied.
// A handover passes on only what its voters have, and the publisher alone may have the registry that seated them.
func (p *voterPoll) checkActingRegistry() error {
	acting := p.members.acting
	isNewer := acting != nil && acting.Version > p.registry.GetHead().Version && acting.Verify(p.Network.NetworkID, p.Network.RegistryKey) == nil
	// An interrupted replacement may never have sent its registry.
	if !isNewer || bytes.Equal(acting.Encode(), p.Network.CommitteeReplacement.Committee) {
		return nil
	}
	return fmt.Errorf("%w: no node supplied registry version %d, whose committee acts; if it is lost, run 'colonnade network update --replace-committee'",
		errOutdated, acting.Version)
}

// waitForQuorum fails unless enough voters for a reservation are up, so that a command asks no needless question.
func (p *voterPoll) waitForQuorum(ctx context.Context) error {
	checkQuorum := func() error { return p.checkReservingQuorum(isAnyReply) }
	if checkQuorum() == nil {
		return nil
	}
	file, registry := p.Network, p.registry
	return p.waitForVoters(ctx, pollStep{request: &wire.ReservationRequest{}, timeout: slowMemberTimeout, checkQuorum: checkQuorum, checkAbort: func() error {
		if p.Network != file || p.registry != registry {
			return errOutdated
		}
		return nil
	}})
}
