package registrar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// ErrNotConfirmed reports a change with hazards that Edit.Confirm did not accept.
var ErrNotConfirmed = errors.New("the change is harmful and was not confirmed, so nothing was signed")

// Stakes maps each member to its stake.
type Stakes map[identity.NodeID]uint64

// NewStakes indexes members.
func NewStakes(members []membership.Member) Stakes {
	stakes := make(Stakes, len(members))
	for _, member := range members {
		stakes[member.NodeID] = member.Stake
	}
	return stakes
}

// listAbsentFrom returns the members that other lacks, in ascending order.
func (s Stakes) listAbsentFrom(other Stakes) (ids []identity.NodeID) {
	for id := range s {
		if _, isPresent := other[id]; !isPresent {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, identity.NodeID.Compare)
	return ids
}

// Edit is a request to change the registry.
type Edit struct {
	// Apply, if not nil, changes the newest registry's stakes, or empty ones if IsReplacement is set.
	Apply         func(Stakes) error
	IsReplacement bool
	// EditSections, if not nil, changes the newest registry's sections. It is called before Apply.
	EditSections func(newest *membership.Registry, sections membership.Sections) error
	// RemovedIDs must be members, unless the edit sends their earlier, unsent removal.
	RemovedIDs []identity.NodeID
	// Consents holds the new membership.Member.MaxGroupCount of some members.
	Consents map[identity.NodeID]int
	// IsReseating seats the committee again, from the members that are up.
	IsReseating bool
	// IsDryRun stops the edit before anything is written or sent.
	IsDryRun bool
	// Confirm is called for a change with hazards. If it is nil, that change is refused.
	Confirm func(Change) bool

	// unstartedSeats are members without a record to which a reseat gives its free seats.
	unstartedSeats []identity.NodeID
	// seatable, if not empty, are the members that another machine has found up. A reseat chooses among them.
	seatable []identity.NodeID
}

// Summary counts what an edit changes.
type Summary struct {
	Version      uint64 `json:"version"`
	MemberCount  int    `json:"member_count"`
	AddedCount   int    `json:"added_count"`
	ChangedCount int    `json:"changed_count"`
	RemovedCount int    `json:"removed_count"`
	IsSent       bool   `json:"sent"`
}

// Change describes an edit and its effect.
type Change struct {
	Summary
	// IsApplied is false after a dry run or a refusal.
	IsApplied bool   `json:"applied"`
	Impact    Impact `json:"impact"`
}

// EditRegistry applies edit to the newest registry. If anything changed it signs
// the next version. The result is durable on disk before it is sent, so no version
// is signed twice from one directory. The Change is also valid with ErrNotConfirmed.
func (r *Registrar) EditRegistry(ctx context.Context, edit Edit) (Change, error) {
	lock, err := r.lockRegistry()
	if err != nil {
		return Change{}, err
	}
	defer lock.Close()
	return r.editRegistryLocked(ctx, edit)
}

func (r *Registrar) editRegistryLocked(ctx context.Context, edit Edit) (Change, error) {
	return repeatIfOutdated(ctx, func() (Change, error) { return r.attemptEdit(ctx, edit) })
}

func (r *Registrar) attemptEdit(ctx context.Context, edit Edit) (Change, error) {
	local, downloaded, err := r.loadNewest(ctx)
	if err = cmp.Or(r.checkInterruptedUpdate(), err); err != nil {
		return Change{}, err
	}
	registry := local.Registry
	key, err := r.Network.ReadRegistryKey(r.getKeyPath())
	if err != nil {
		return Change{}, err
	}
	assessed, err := r.applyEdit(ctx, local, edit)
	if err != nil {
		return Change{}, err
	}
	needsList := edit.IsReseating || registry.GetCommittee().IsList() || len(assessed.after) > membership.MaxCommitteeSize
	if assessed.directory != nil && (needsList || local.superseded != nil || len(assessed.before.listAbsentFrom(assessed.after)) > 0) {
		if assessed.liveness, err = r.probeMembers(ctx, key, assessed); err != nil {
			return Change{}, err
		}
	}
	var voters *voterPoll
	if !edit.IsDryRun {
		voters, err = r.openRegistryPoll(ctx, downloaded)
		defer voters.close()
	}
	if err == nil {
		assessed.members, err = assessed.confirmLowerLimits(ctx, voters, registry, edit.Consents)
	}
	if err != nil {
		return Change{}, err
	}
	next, err := assessed.signRegistry(key, r.getRegistryVersionFloor(voters, registry)+1, registry, edit)
	if err != nil {
		return Change{}, err
	}
	committee := registry.GetCommittee()
	isReseated := edit.IsReseating && (!committee.IsList() || !slices.Equal(assessed.listVoters(committee), assessed.listVoters(next.GetCommittee())))
	// The voters confirm no version below an abandoned reservation or a recovery.
	isBlocked := voters != nil && voters.reservedHead.Supersedes(registry.GetHead()) || r.precedesRecovery(local)
	hasNewSections := !hasSameEntry(registry, next, sectionsID)
	if isReseated || isBlocked || hasNewSections || !slices.Equal(registry.ListMembers(), assessed.members) {
		registry = next
	}
	previous := cmp.Or(local.superseded, local.Registry)
	if local.superseded != nil { // The unsent changes take effect too.
		assessed.before, committee = NewStakes(local.superseded.ListMembers()), local.superseded.GetCommittee()
	}
	change := Change{
		Summary: compareMembers(previous, assessed.members),
		Impact:  assessed.assessImpact(Comparison[*membership.Committee]{committee, registry.GetCommittee()}),
	}
	assessed.checkConsents(&change.Impact, previous)
	change.Version = registry.GetHead().Version
	if edit.IsDryRun {
		return change, nil
	}
	if len(change.Impact.Hazards) > 0 && (edit.Confirm == nil || !edit.Confirm(change)) {
		return change, ErrNotConfirmed
	}
	if err := r.publishRegistry(ctx, local, local.withSuccessor(registry), voters); err != nil {
		return Change{}, err
	}
	change.IsApplied, change.IsSent = true, r.isOnline()
	if change.AddedCount > 0 && assessed.needsMoreSeats(registry.GetCommittee()) {
		change = r.seatAddedMembers(ctx, change, assessed.after.listAbsentFrom(assessed.before))
	} else if assessed.needsMoreSeats(registry.GetCommittee()) && assessed.getQuorumStatus(committee).ColumnCount >= round.DataColumnCount {
		unstarted := slices.DeleteFunc(assessed.after.listAbsentFrom(nil), func(id identity.NodeID) bool { return assessed.getRecord(id) != nil })
		change = r.seatUnstartedMembers(ctx, change, unstarted)
	}
	return change, nil
}

// publishRegistry reserves and writes next, the successor of previous, and sends it if the registrar is online.
// voters may be nil. It returns errOutdated, and leaves the file as it was, if another command has preempted it.
func (r *Registrar) publishRegistry(ctx context.Context, previous, next localRegistry, voters *voterPoll) error {
	path := r.Network.GetSiblingPath(network.RegistryFileName)
	if voters != nil {
		if err := voters.reserveRegistry(ctx, next); errors.Is(err, errPreempted) {
			time.Sleep(rand.N(pollTimeout)) // Two commands must not keep preempting each other.
			return errOutdated
		} else if err != nil {
			return fmt.Errorf("the registry was not changed: %w", err)
		}
	}
	if err := r.writeRegistry(next); err != nil {
		return err
	}
	if !r.isOnline() {
		fmt.Fprintf(r.Progress, "Wrote %s without sending it. Once nodes are running, use 'colonnade registry send'.\n", path)
		return nil
	}
	switch err := r.submitRegistry(ctx, next, voters); {
	case errors.Is(err, remote.ErrConflict) && voters != nil && len(previous.ancestors) == 0:
		return cmp.Or(r.writeRegistry(previous), errOutdated)
	case errors.Is(err, remote.ErrConflict):
		return err
	case err != nil:
		return fmt.Errorf("version %d is in %s, but is not confirmed; repeat this command, or use 'colonnade registry send': %w", next.GetHead().Version, path, err)
	}
	return r.writeRegistry(localRegistry{Registry: next.Registry})
}

func (r *Registrar) applyEdit(ctx context.Context, local localRegistry, edit Edit) (assessment, error) {
	codec, err := schemes.New(r.Network.Scheme)
	if err != nil {
		return assessment{}, err
	}
	assessed := assessment{
		network: r.Network, proofBytes: codec.ProofBytes(), before: NewStakes(local.ListMembers()), after: Stakes{}, sections: local.GetSections(),
	}
	if edit.EditSections != nil {
		if err := edit.EditSections(local.Registry, assessed.sections); err != nil {
			return assessment{}, err
		}
	}
	if !edit.IsReplacement {
		maps.Copy(assessed.after, assessed.before)
	}
	for _, id := range edit.RemovedIDs {
		isUnsent := r.isOnline() && slices.Contains(local.changedMembers, id)
		if _, isMember := assessed.after[id]; !isMember && !isUnsent {
			return assessment{}, fmt.Errorf("node %s is not in the registry", id)
		}
		delete(assessed.after, id)
	}
	if edit.Apply != nil {
		if err := edit.Apply(assessed.after); err != nil {
			return assessment{}, err
		}
	}
	if err := assessed.rejectKnownPublicKeys(); err != nil {
		return assessment{}, err
	}
	if len(assessed.before) > 0 {
		assessed.directory = r.downloadDirectory(ctx)
	}
	assessed.members, err = assessed.listMembers(local.Registry, edit.Consents)
	return assessed, cmp.Or(ctx.Err(), err)
}

func compareMembers(previous *membership.Registry, members []membership.Member) Summary {
	summary := Summary{MemberCount: len(members)}
	for _, member := range members {
		if old, wasMember := previous.GetMember(member.NodeID); !wasMember {
			summary.AddedCount++
		} else if old != member {
			summary.ChangedCount++
		}
	}
	summary.RemovedCount = len(previous.ListMembers()) + summary.AddedCount - len(members)
	return summary
}
