package registrar

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// ConsentChange is a new limit on the columns that a member may advertise.
type ConsentChange struct {
	NodeID identity.NodeID `json:"node_id"`
	// MaxGroupCount is 0 for no limit.
	MaxGroupCount Comparison[int] `json:"max_group_count"`
}

// getUsedCount returns the highest count that a member has advertised with consent, or that its
// stake requires before or after the change. A limit below it would hide a custodian from the seals.
func (a assessment) getUsedCount(id identity.NodeID) int {
	groupCount := custody.GetStakeGroupCount(max(a.before[id], a.after[id]), a.network.StakePerGroup)
	if record := a.getRecord(id); record != nil {
		return max(groupCount, record.Custody.GetCount(0))
	}
	return groupCount
}

// listMembers returns the members after the change, in ascending order. A member's consent
// falls only at the operator's request. One without a limit gets it once its record is known.
func (a assessment) listMembers(previous *membership.Registry, requested map[identity.NodeID]int) ([]membership.Member, error) {
	for id, groupCount := range requested {
		if _, isMember := a.after[id]; !isMember {
			return nil, fmt.Errorf("node %s is not in the registry", id)
		} else if usedCount := a.getUsedCount(id); groupCount < usedCount {
			return nil, fmt.Errorf("node %s has advertised %d columns or has the stake for them, so its consent cannot be %d; only its removal ends that custody",
				id, usedCount, groupCount)
		}
	}
	members := make([]membership.Member, 0, len(a.after))
	for id, stake := range a.after {
		member, wasMember := previous.GetMember(id)
		groupCount, isRequested := requested[id]
		switch {
		case stake > membership.MaxLimitedStake:
			groupCount = 0
		case !isRequested && (!wasMember || member.MaxGroupCount > 0 || a.getRecord(id) != nil):
			groupCount = max(member.MaxGroupCount, a.getUsedCount(id))
		}
		members = append(members, membership.Member{NodeID: id, Stake: stake, MaxGroupCount: groupCount})
	}
	slices.SortFunc(members, func(x, y membership.Member) int { return x.NodeID.Compare(y.NodeID) })
	return members, nil
}

// confirmLowerLimits repeats listMembers with the voters' records if a limit falls, because one node has supplied
// a.directory. A promised rise is on the disks of an election quorum, which those that answer intersect. p may be nil.
func (a assessment) confirmLowerLimits(
	ctx context.Context, p *voterPoll, previous *membership.Registry, requested map[identity.NodeID]int,
) ([]membership.Member, error) {
	var buckets []byte
	for _, member := range a.members {
		if old, wasMember := previous.GetMember(member.NodeID); wasMember && member.GetConsentedCount() < old.GetConsentedCount() && a.getRecord(member.NodeID) != nil {
			buckets = append(buckets, member.NodeID[0])
		}
	}
	if p == nil || len(buckets) == 0 {
		return a.members, nil
	}
	// The node may also have applied the limits of an older registry.
	known, buckets := a.directory.WithRegistry(previous), slices.Compact(buckets)
	var mutex sync.Mutex
	newest, hasAnswered := known, map[*wire.ReservationReply]bool{}
	p.members.askMembers(ctx, slices.Collect(maps.Keys(p.replies)), slowMemberTimeout, func(ctx context.Context, voter *membership.Record) {
		records, err := remote.DownloadNewerRecords(ctx, p.members.source.Connect(voter), p.Network, known, buckets)
		mutex.Lock()
		defer mutex.Unlock()
		hasAnswered[p.replies[voter.NodeID]] = err == nil
		newest = newest.WithRecords(slices.DeleteFunc(records, func(record *membership.Record) bool { return !record.Supersedes(newest.GetRecord(record.NodeID)) }))
	})
	if err := p.checkReservingQuorum(func(reply *wire.ReservationReply) bool { return hasAnswered[reply] }); err != nil {
		return nil, fmt.Errorf("a lower consent needs the voters' records: %w", err)
	}
	a.directory = newest
	return a.listMembers(previous, requested)
}

// checkConsents lists the limits that change to more than the stake's count or that fall, and adds their warnings and hazards.
func (a assessment) checkConsents(impact *Impact, previous *membership.Registry) {
	impact.Consents = []ConsentChange{}
	var unlimited, unverified []identity.NodeID
	for _, member := range a.members {
		id := member.NodeID
		old, wasMember := previous.GetMember(id)
		stakeCount := custody.GetStakeGroupCount(member.Stake, a.network.StakePerGroup)
		if member.MaxGroupCount != old.MaxGroupCount && (member.MaxGroupCount > stakeCount || member.MaxGroupCount < old.MaxGroupCount) {
			impact.Consents = append(impact.Consents, ConsentChange{id, Comparison[int]{old.MaxGroupCount, member.MaxGroupCount}})
		}
		if member.MaxGroupCount == 0 && stakeCount < round.ColumnCount {
			unlimited = append(unlimited, id)
		}
		if wasMember && member.GetConsentedCount() < old.GetConsentedCount() && a.getRecord(id) == nil && a.isLaunched() {
			unverified = append(unverified, id)
		}
	}
	if len(unlimited) > 0 {
		impact.Warnings = append(impact.Warnings, fmt.Sprintf("%d members may advertise any number of columns, because their records are not known. "+
			"Run 'colonnade registry consent' online once they have started.", len(unlimited)))
	}
	if len(unverified) > 0 {
		impact.addHazard("The records of [%s] are not known. If they advertise more than their new consent, seals and readers ignore the excess.",
			formatNodeIDs(unverified))
	}
}
