package registrar

import (
	"context"
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// findAgreedRanges returns the committee of each round for which more than half of histories name the same.
// certification.CommitteeRecorder explains why a thief of the keys cannot change those histories.
func findAgreedRanges(histories []round.CommitteeRanges) (agreed round.CommitteeRanges) {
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
				if counts[committee]++; counts[committee] == len(histories)/2+1 {
					agreed = agreed.Append(round.CommitteeRange{Committee: committee, First: first, Last: boundaries[index] - 1})
				}
			}
		}
	}
	return agreed[max(0, len(agreed)-round.MaxCommitteeRangeCount):]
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

func (s *memberScan) getAgreedRanges() round.CommitteeRanges {
	return findAgreedRanges(s.listCommitteeHistories())
}

// listCommitteeHistories returns those of the voters of the operator's registry that have answered.
// The voters of the acting committee may be a thief's.
func (s *memberScan) listCommitteeHistories() (histories []round.CommitteeRanges) {
	for _, id := range s.registry.GetCommittee().ListVoters(s.directory) {
		if history, hasAnswered := s.checkpoints.committeeHistories[id]; hasAnswered {
			histories = append(histories, history)
		}
	}
	return histories
}

// confirmUnknownCommittees asks before a rotation that cannot name the committee of some retained round.
func (u *updater) confirmUnknownCommittees(members *memberScan) error {
	tip, ranges := members.getNewestHeader(), members.getAgreedRanges()
	if tip == nil || tip.Term.IsZero() || u.RevokesAllRounds {
		return nil
	}
	answerCount, voterCount := len(members.listCommitteeHistories()), len(members.registry.GetCommittee().ListVoters(members.directory))
	if u.KeepsLocalRegistry && answerCount > 0 && 2*answerCount <= voterCount {
		if err := u.confirmHazard("Only %d of the %d voters of your registry answered. They decide for good which committee may certify which round, "+
			"and a thief may have removed all others. Start the rest, or list them as bootstrap nodes in your network file.", answerCount, voterCount); err != nil {
			return err
		}
	}
	first, last := round.Number(1), ranges.GetLastRound()
	if oldestRounds := slices.Sorted(maps.Values(members.oldestRounds)); len(oldestRounds) > 0 {
		first = max(first, oldestRounds[len(oldestRounds)/2])
	}
	if len(ranges) == 0 {
		last = tip.Number
	}
	if u.Base.Number > 0 {
		last = min(last, u.Base.Number)
	}
	for _, known := range ranges.Clip(first, last) {
		if known.First > first {
			last = known.First - 1
			break
		}
		first = known.Last + 1
	}
	if first > last {
		return nil
	}
	return u.confirmHazard("Most of the voters that answered have no record of the committee of rounds %d to %d. Once both keys are rotated, "+
		"the certificates of such rounds may be invalid for good. To keep them, start the voters that ran then, and let a publisher commit a round.", first, last)
}

// setCommittees signs the voters' histories into an update with a base or a new registry key. It follows setBase.
func (u *updater) setCommittees(members *memberScan) error {
	ranges, tip := members.getAgreedRanges(), members.getNewestHeader()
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
