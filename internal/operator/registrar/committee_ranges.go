package registrar

import (
	"context"
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// findAgreedRanges returns the committee of each round for which more than half of histories name the same.
// certification.CommitteeRecorder explains why a thief of the keys cannot change those histories.
func findAgreedRanges(histories []round.CommitteeRanges) round.CommitteeRanges {
	return selectRanges(histories, func(matchCount, _ int) bool { return 2*matchCount > len(histories) })
}

// findUndisputedRanges returns the committee of each round for which several histories name the same, and none another.
func findUndisputedRanges(histories []round.CommitteeRanges) round.CommitteeRanges {
	return selectRanges(histories, func(matchCount, committeeCount int) bool { return matchCount > 1 && committeeCount == 1 })
}

// selectRanges returns the committee of each round that isSelected accepts, given how many histories name
// it for that round, and how many committees they name in all. It must accept at most one for each round.
func selectRanges(histories []round.CommitteeRanges, isSelected func(matchCount, committeeCount int) bool) (selected round.CommitteeRanges) {
	var boundaries []round.Number
	for _, listed := range slices.Concat(histories...) {
		boundaries = append(boundaries, listed.First, listed.Last+1)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for index := 1; index < len(boundaries); index++ {
		first, counts := boundaries[index-1], map[round.Hash]int{}
		for _, history := range histories {
			if committee, isFound := history.FindCommittee(first); isFound {
				counts[committee]++
			}
		}
		for committee, matchCount := range counts {
			if isSelected(matchCount, len(counts)) {
				selected = selected.Append(round.CommitteeRange{Committee: committee, First: first, Last: boundaries[index] - 1})
			}
		}
	}
	return selected
}

// pollRemovedVoters reads the committee histories of the bootstrap nodes that are voters of the operator's registry, but not in
// the directory, because a thief has removed them. The thief can also remove them from the list, so the original one counts too.
func (s *memberScan) pollRemovedVoters(ctx context.Context) {
	var removed []*membership.Record
	for _, node := range network.MergeBootstrapNodes(s.file.Bootstrap, s.file.WithoutUpdates().Bootstrap) {
		if id := node.GetNodeID(); s.registry.GetCommittee().HasSeat(id) && s.directory.GetRecord(id) == nil {
			removed = append(removed, membership.NewRecord(node.PublicKey, node.Addresses, 0, custody.NewHistory(custody.MinGroupCount)))
		}
	}
	// The only error is the end of ctx, after which no member answers.
	_ = s.source.CheckMembers(ctx, removed, maxConcurrentPolls, pollTimeout, func(ctx context.Context, index int) bool {
		ctx, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		return s.pollCheckpoints(ctx, removed[index]) == nil
	})
}

// getListedRanges returns the ranges that the update lists. Voters learn none of rounds that expired before they
// joined. So unless the request shows that a key was misused, the older nodes supply the rounds that most voters lack.
func (u *updater) getListedRanges(members *memberScan) round.CommitteeRanges {
	ranges := findAgreedRanges(members.listCommitteeHistories())
	if !u.KeepsLocalRegistry && !u.hasChosenBase() {
		// No history disputes the undisputed ranges, so neither does the agreed list.
		undisputed := findUndisputedRanges(slices.Collect(maps.Values(members.checkpoints.committeeHistories))).Clip(1, ranges.GetLastRound())
		ranges = selectRanges([]round.CommitteeRanges{ranges, undisputed}, func(_, committeeCount int) bool { return committeeCount == 1 })
	}
	return ranges[max(0, len(ranges)-round.MaxCommitteeRangeCount):]
}

// listAnsweringVoters returns the voters of the operator's registry that have reported their checkpoints.
// The voters of the acting committee may be a thief's.
func (s *memberScan) listAnsweringVoters() []identity.NodeID {
	return slices.DeleteFunc(s.registry.GetCommittee().ListVoters(s.directory), func(id identity.NodeID) bool {
		_, hasAnswered := s.checkpoints.committeeHistories[id]
		return !hasAnswered
	})
}

// listCommitteeHistories returns those of listAnsweringVoters.
func (s *memberScan) listCommitteeHistories() (histories []round.CommitteeRanges) {
	for _, id := range s.listAnsweringVoters() {
		histories = append(histories, s.checkpoints.committeeHistories[id])
	}
	return histories
}

// setCommittees signs the voters' histories into an update with a base or a new registry key. It follows setBase.
func (u *updater) setCommittees(members *memberScan) error {
	ranges, tip := u.getListedRanges(members), members.getNewestHeader()
	if u.Change.HasBase {
		tip, _ = round.DecodeHeader(u.Change.BaseHeader) // It is nil for an empty chain.
		ranges = ranges.Clip(1, u.Change.NewestRound)
		// Voters that missed the last genuine commits may have recorded a forged one in their place.
		if tip != nil && (checkpoint.Committees{Ranges: ranges}).Contradicts(tip) {
			ranges = ranges[:len(ranges)-1]
		}
	}
	// The newest proof may be a thief's, so its list must not reach the nodes that join later.
	if len(u.Change.BaseCheckpoint) > 0 && len(ranges) > 0 {
		base, err := checkpoint.DecodeContents(u.Change.BaseCheckpoint)
		if err != nil {
			return err
		}
		if !base.Committees.Contradicts(tip) {
			ranges = ranges.Append(base.Committees.Ranges...)
		}
		base.SetCommittees(ranges)
		u.Change.BaseCheckpoint = base.EncodeContents()
	}
	if u.RotatesRegistryKey {
		ranges = ranges[max(0, len(ranges)-round.MaxCommitteeRangeCount):]
		u.Change.CommitteeRanges, u.Change.VerifiedCommittees = ranges.Encode(), u.listFinalCommittees(members, ranges, tip)
	}
	return nil
}

// listFinalCommittees returns the committees that may certify the rounds after ranges. tip is
// the base or the newest header, or nil. After a chosen base, the acting committee may be a thief's.
func (u *updater) listFinalCommittees(members *memberScan, ranges round.CommitteeRanges, tip *round.Header) (hashes []round.Hash) {
	committees := []*membership.Committee{members.registry.GetCommittee(), members.registry.GetFirstCommittee()}
	// Without ranges, each of these may certify every round.
	isTrusted := len(ranges) > 0 || !u.KeepsLocalRegistry
	if isTrusted && !u.hasChosenBase() {
		committees = append(committees, members.acting)
	}
	for _, committee := range committees {
		if committee != nil {
			hashes = append(hashes, committee.Hash)
		}
	}
	if len(ranges) > 0 {
		hashes = append(hashes, ranges[len(ranges)-1].Committee)
	}
	if tip != nil && (isTrusted || u.hasChosenBase()) {
		hashes = append(hashes, tip.Term.Committee)
	}
	slices.SortFunc(hashes, func(a, b round.Hash) int { return slices.Compare(a[:], b[:]) })
	return slices.Compact(hashes)
}
