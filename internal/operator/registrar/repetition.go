package registrar

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// A base gives up all later rounds, so applying it again gives up those that were acknowledged since its first use.
// A repeated command would do that, and so would sending a stored update to restored nodes. Both need
// Update.ReappliedVersion. It names one update, so the command that has it can be repeated too.

// resolveRepetition removes from the request what the last update has already done. It fails
// if the request repeats the base or the token discard of any other update.
func (u *updater) resolveRepetition() error {
	changes := u.Network.ListChanges()
	if u.ReappliedVersion > 0 && !u.Network.HasVersion(u.ReappliedVersion) {
		return fmt.Errorf("--reapply is %d, expected the version of an update in %s", u.ReappliedVersion, network.UpdatesFileName)
	}
	slices.Reverse(changes)
	index := slices.IndexFunc(changes, u.hasSameLoss)
	if index < 0 || changes[index].Version == u.ReappliedVersion {
		return nil
	}
	earlier := changes[index]
	remedy := fmt.Sprintf("to keep what was acknowledged since, omit --base-round and --discard-tokens; to give that up too, add --reapply %d", earlier.Version)
	isFollowed := slices.ContainsFunc(changes[:index], func(later network.SignedChange) bool {
		return later.HasBase || later.IsSuspended || later.LaunchNonce != ""
	})
	if isFollowed || !u.isFulfilledBy(earlier.Change) {
		return fmt.Errorf("configuration %d has already applied this --base-round or --discard-tokens; %s", earlier.Version, remedy)
	}
	fmt.Fprintf(u.Progress, "Configuration %d is the result of this command, so it is only sent again, and no key or committee changes again. "+
		"For another change: %s.\n", earlier.Version, remedy)
	u.RotatesPublisherKey, u.RotatesRegistryKey, u.KeepsLocalRegistry, u.ReplacesCommittee = false, false, false, false
	u.Base, u.RevokesAllRounds, u.LostMembers, u.Change.DiscardsTokens = round.ID{}, false, nil, false
	return nil
}

// hasSameLoss reports whether earlier has the chosen base of u, or else the token discard of u.
func (u *updater) hasSameLoss(earlier network.SignedChange) bool {
	if !u.hasChosenBase() {
		return u.Change.DiscardsTokens && earlier.DiscardsTokens
	}
	base := earlier.GetBaseID()
	return earlier.HasBase && base.Number == u.Base.Number && (u.Base.Hash == round.Hash{} || u.Base.Hash == base.Hash)
}

// isFulfilledBy reports whether earlier has every rotation, replacement, removal and discard of u.
func (u *updater) isFulfilledBy(earlier network.Change) bool {
	return u.hasChosenBase() == earlier.IsBaseChosen && (!u.Change.DiscardsTokens || earlier.DiscardsTokens) &&
		(!u.RotatesPublisherKey || len(earlier.PublisherKey) > 0) && (!u.RotatesRegistryKey || len(earlier.RegistryKey) > 0) &&
		(!u.ReplacesCommittee || len(earlier.Committee) > 0) && !slices.ContainsFunc(u.LostMembers, u.registry.HasMember)
}

// hasForgottenBase reports whether the bootstrap nodes lack the last base and the suspension before it, as after a restore.
func (r *Registrar) hasForgottenBase() bool {
	version := r.Network.Base.Version
	// Another command may have ended that suspension; see resumePublishing.
	// Wiped bootstrap nodes have no round, although other nodes may have continued.
	mayHaveRound := r.hasRound || len(r.clockOffsets) > 0 && (r.Network.LaunchVersion > 0 || r.Network.Base.Header != nil)
	return mayHaveRound && (r.sentVersion < r.Network.GetVersionBefore(version) || r.sentVersion < version && !r.Network.HasVersion(r.sentVersion))
}

// confirmForgottenBase fails if sending the stored updates may give up rounds that restored nodes have acknowledged.
func (u *updater) confirmForgottenBase(ctx context.Context) error {
	if !u.hasForgottenBase() {
		return nil
	}
	const procedure = `see "Restoring to before an update" in docs/procedures.md`
	version := u.Network.Base.Version
	if u.ReappliedVersion != version {
		if err := u.checkForgottenBases(ctx); err != nil {
			return fmt.Errorf("the bootstrap nodes lack configuration %d, as after a restore, and sending it gives up every round after its base, but %w; "+
				"to keep those rounds, %s; to give them up, add --reapply %d", version, err, procedure, version)
		}
	}
	return u.confirmHazard("The bootstrap nodes lack configuration %d, as after a restore. Sending it gives up every round after its base; %s.", version, procedure)
}

// checkForgottenBases fails unless the nodes can commit nothing before a launch, and every base that they lack keeps their commits.
func (u *updater) checkForgottenBases(ctx context.Context) error {
	if !u.hasRound {
		return errors.New("they have no round, and so cannot show what other nodes have acknowledged since")
	}
	file, err := u.Network.GetPrefix(u.sentVersion)
	if err != nil {
		return err
	}
	contacts := *file
	contacts.Bootstrap = u.getContacts().Bootstrap
	source, err := openReader(ctx, &contacts, pollTimeout)
	if err != nil {
		return err
	}
	defer source.Close()
	members, err := newMemberScan(ctx, source, file, u.registry)
	if err != nil {
		return err
	}
	if proven := members.checkpoints.getProven(file); proven != nil && proven.Round.Number > 0 {
		header, err := source.ReadHeader(ctx, proven.Round)
		if err != nil {
			return fmt.Errorf("their last committed round cannot be read: %w", err)
		}
		for _, change := range u.Network.ListChanges()[file.CountUpdatesUpTo(u.sentVersion):] {
			if change.HasBase && !isKeptByBase(header, change.Change) {
				return fmt.Errorf("they have committed round %d, which that base does not keep", header.Number)
			}
		}
	}
	status := members.getQuorumStatus(members.acting)
	if !membership.IntersectsEveryQuorum(status.LiveCount-members.countIntactVoters(members.acting), status.VoterCount) {
		return errors.New("they may be acknowledging rounds, because most voters do not count as restored")
	}
	return nil
}

// isKeptByBase reports whether header can be the base of change or its ancestor. The headers between
// both may be lost. A round that restored nodes have released since has a later release time than the base.
func isKeptByBase(header *round.Header, change network.Change) bool {
	base, _ := round.DecodeHeader(change.BaseHeader) // It is nil for an empty chain.
	return base != nil && (base.ID == header.ID ||
		header.Number < base.Number && header.Term.Compare(base.Term) <= 0 && !header.ReleasedAt.After(base.ReleasedAt))
}
