package registrar

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

func (u *updater) needsBase() bool { return u.RotatesPublisherKey || u.ReplacesCommittee }

func (u *updater) hasChosenBase() bool { return u.Base.Number > 0 || u.RevokesAllRounds }

// formatBaseRound returns the value of --base-round for a round number.
func formatBaseRound(number round.Number) string {
	if number == 0 {
		return "none"
	}
	return strconv.FormatUint(number, 10)
}

// setBase chooses the last valid header, and what stays valid with it. seats are those of a replacement.
func (u *updater) setBase(ctx context.Context, members *memberScan, seats []identity.NodeID) error {
	// What would fail during the suspension should fail before it.
	base, err := u.findBase(ctx, members, 0)
	if err == nil && u.RotatesPublisherKey && base != nil && base.Term.IsSealing() {
		err = u.setAnchors(ctx, members, base)
	}
	if err == nil && u.hasChosenBase() {
		err = u.suspendForChosenBase(ctx, members)
	} else if err == nil {
		base, err = u.findBaseDuringSuspension(ctx, members, seats)
	}
	if err != nil {
		return err
	}
	u.Change.HasBase, u.Change.IsBaseChosen, u.Change.NewestRound = true, u.hasChosenBase(), 0
	if base != nil {
		u.Change.BaseHeader, u.Change.NewestRound = base.Encode(), base.Number
	}
	// The committee of an old base may have left, or be forgotten. It has consented to its successors already.
	if u.hasChosenBase() && !u.ReplacesCommittee && members.acting != nil && (base == nil || members.acting.Hash != base.Term.Committee) {
		u.Change.Committee = members.acting.Encode()
	}
	members.pollProofHolders(ctx)
	if u.hasChosenBase() && u.RotatesRegistryKey {
		members.checkpoints.ownVoters = members.listAnsweringVoters()
	}
	u.Change.BaseCheckpoint, err = members.checkpoints.encodeBase(u.Network, base, members.isVoter, members.listReportingCommittees(),
		func(id round.ID) (*round.Header, error) { return members.source.ReadHeader(ctx, id) })
	return cmp.Or(ctx.Err(), err) // Canceled requests look like silent members.
}

// findBase returns the base header, or nil, by the answers of members that have stored version.
func (u *updater) findBase(ctx context.Context, members *memberScan, version uint64) (base *round.Header, err error) {
	if err := u.checkReplacementBase(ctx, members); err != nil {
		return nil, err
	}
	switch {
	case u.RevokesAllRounds:
	case u.Base.Number > 0:
		base, err = u.readChosenBase(ctx, members)
	case !u.RotatesPublisherKey:
		base = members.getNewestHeader()
	case u.ReplacesCommittee:
		base, _, err = members.findAuthenticTip(ctx)
	default:
		if base, err = members.findFinalHeader(ctx, version); err == nil {
			err = members.checkLostVotes()
		}
	}
	return base, err
}

// findBaseDuringSuspension suspends publishing first, because a running publisher could
// have a later round acknowledged before the update arrives.
func (u *updater) findBaseDuringSuspension(ctx context.Context, members *memberScan, seats []identity.NodeID) (*round.Header, error) {
	err := u.suspendPublishing(ctx)
	if err == nil && u.ReplacesCommittee {
		err = members.repeatPoll(ctx, u.Network.GetConfigurationVersion(), func() error {
			return cmp.Or(u.checkSilentNodes(members), members.checkSeats(seats))
		})
	}
	if err != nil {
		return nil, err
	}
	return u.findBase(ctx, members, u.Network.GetConfigurationVersion())
}

// suspendForChosenBase keeps an update that is stored but not sent from revoking what is acknowledged meanwhile. It then
// polls the members again, because the base must keep the token changes and the rounds up to it that were committed since the scan.
func (u *updater) suspendForChosenBase(ctx context.Context, members *memberScan) error {
	wasWeak := members.findWeakCommittee() != nil
	if err := u.suspendPublishing(ctx); err != nil {
		return err
	}
	return members.repeatPoll(ctx, u.Network.GetConfigurationVersion(), func() error {
		if committee := members.findWeakCommittee(); committee != nil && !wasWeak {
			return fmt.Errorf("%s, so their last commits are unknown", members.describeAnswers(committee))
		}
		return nil
	})
}

// confirmBase names the acknowledged rounds that the operator's base gives up.
func (u *updater) confirmBase(members *memberScan) error {
	consequence := "leave every list"
	if u.RotatesPublisherKey {
		consequence = "become invalid for good"
	}
	if proven := members.checkpoints.getProven(u.Network); proven != nil && proven.Round.Number > u.Base.Number {
		return u.confirmHazard("Rounds %d to %d are committed, so their submissions were acknowledged. They and all later rounds %s.",
			u.Base.Number+1, proven.Round.Number, consequence)
	}
	return u.confirmHazard("No member reported a committed round after round %d. Rounds that are acknowledged before the update arrives %s.", u.Base.Number, consequence)
}

// setAnchors keeps accepted rounds valid that a failover has superseded.
func (u *updater) setAnchors(ctx context.Context, members *memberScan, base *round.Header) error {
	// A deposed publisher may have been ahead of its successor.
	last := cmp.Or(u.Base.Number, base.Number+wire.MaxInventoryRounds)
	anchors := members.listAnchors(ctx, getFirstDescribedRound(u.Network, base.Number), last)
	for _, id := range anchors[:min(len(anchors), maxAnchorCount)] {
		u.Change.Anchors = round.AppendID(u.Change.Anchors, id)
	}
	if len(anchors) > maxAnchorCount {
		return u.confirmHazard("Members have accepted %d superseded rounds, and an update holds %d. Those up to round %d become unreadable unless they are certified.",
			len(anchors), maxAnchorCount, anchors[maxAnchorCount].Number)
	}
	return nil
}

func (u *updater) suspendPublishing(ctx context.Context) error {
	wasSuspended := u.Network.IsSuspended
	err := u.signUpdate(ctx, u.key, network.Change{NewestRound: u.Change.NewestRound, IsSuspended: true})
	if !wasSuspended {
		u.suspension = u.checked
	}
	if err == nil && u.Network != u.checked {
		err = fmt.Errorf("another update has followed the suspension, so repeat the command: %w", errPreempted)
	}
	if err == nil {
		fmt.Fprintln(u.Progress, "Publishing is suspended until the update is complete.")
	}
	return err
}
