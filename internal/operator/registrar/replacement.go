package registrar

import (
	"context"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
)

// chooseReplacement returns the seats of a committee that needs no consent from the acting one. It fails
// unless that committee can publish, and every voter that may know a later round is named as lost.
func (u *updater) chooseReplacement(ctx context.Context, members *memberScan) ([]identity.NodeID, error) {
	seats := members.seatLiveMembers(ctx, u.key)
	if err := members.checkSeats(seats); err != nil {
		return nil, err
	}
	live, err := members.findLiveMembers(ctx)
	if err != nil {
		return nil, err
	}
	if answered := slices.DeleteFunc(slices.Clone(u.LostMembers), func(id identity.NodeID) bool { return live.GetRecord(id) == nil }); len(answered) > 0 {
		return nil, fmt.Errorf("members that are named as lost have answered: %s", formatNodeIDs(answered))
	}
	err = u.checkSilentNodes(members)
	if err == nil {
		err = members.checkSealing(live, u.LostMembers)
	}
	if err != nil {
		u.printSilentMembers(live)
		return nil, fmt.Errorf("%w; bring the silent members back, or add the node IDs of those that are gone for good to this command, which then removes them", err)
	}
	if err := u.checkReplacementBase(ctx, members); err != nil {
		return nil, err
	}
	consequence := "are superseded"
	if u.RotatesPublisherKey {
		consequence = "become invalid for good"
	}
	return seats, u.confirmHazard("%s. They are replaced by %d members that answered, and %d members leave the registry. "+
		"The newest reported round is %d. Rounds that only silent members know %s. "+
		"Their token changes, updates and registry changes are given up too.", members.describeAnswers(members.acting),
		len(seats), len(u.registry.ListMembers())-len(u.listRemainingMembers(members.directory)), members.getNewestRound(), consequence)
}

// checkReplacementBase fails if a replacement without the operator's base would give up a committed round.
func (u *updater) checkReplacementBase(ctx context.Context, members *memberScan) error {
	if !u.ReplacesCommittee || u.hasChosenBase() || members.checkCommittedRound(members.getNewestHeader()) == nil {
		return nil
	}
	// The round may have been committed during the poll, or be on a member that was not asked.
	if header, err := members.source.ReadHeader(ctx, members.checkpoints.getProven(members.file).Round); err == nil {
		members.earlierHeader = header
	}
	return members.checkCommittedRound(members.getNewestHeader())
}

// listRemainingMembers returns the members after a replacement. A lost one without a
// record is no custodian, so it stops no seal and keeps its entry.
func (u *updater) listRemainingMembers(directory *membership.Directory) []membership.Member {
	return slices.DeleteFunc(slices.Clone(u.registry.ListMembers()), func(member membership.Member) bool {
		return directory.GetRecord(member.NodeID) != nil && slices.Contains(u.LostMembers, member.NodeID)
	})
}

func (u *updater) printSilentMembers(live *membership.Directory) {
	fmt.Fprintln(u.Progress, "These members did not answer:")
	for _, member := range u.registry.ListMembers() {
		if live.GetRecord(member.NodeID) == nil {
			fmt.Fprintln(u.Progress, member.NodeID)
		}
	}
}

func (s *memberScan) describeAnswers(committee *membership.Committee) string {
	status := s.getQuorumStatus(committee)
	return fmt.Sprintf("%d of the %d current voters answered, %d with a stored vote, and a quorum is %d",
		status.LiveCount, status.VoterCount, s.countIntactVoters(committee), status.Quorum)
}

// checkSeats fails unless those of seats that have answered can elect a publisher and certify its rounds.
func (s *memberScan) checkSeats(seats []identity.NodeID) error {
	switch status := s.getQuorumStatus(&membership.Committee{Seats: seats}); {
	case status.ColumnCount < round.DataColumnCount:
		return fmt.Errorf("the %d members that answered keep %d columns, and a certificate needs %d", status.LiveCount, status.ColumnCount, round.DataColumnCount)
	case status.ElectionMargin < 0:
		return fmt.Errorf("%d of the %d new voters answered, and an election needs %d", status.LiveCount, status.VoterCount, status.ElectionQuorum)
	default:
		return nil
	}
}

// findLiveMembers returns the members that have answered, or accept a connection.
func (s *memberScan) findLiveMembers(ctx context.Context) (*membership.Directory, error) {
	var answered, others []*membership.Record
	for _, record := range s.directory.ListRecords() {
		if s.hasAnswered(record.NodeID) {
			answered = append(answered, record)
		} else {
			others = append(others, record)
		}
	}
	connected, err := s.source.ListLiveMembers(ctx, others)
	return membership.NewDirectory(append(answered, connected...)), err
}

// checkSilentNodes fails if a silent member may have acknowledged rounds that the request does not give up. With too few intact
// voters, the publishers know those rounds. After a restore they may have forgotten them too, and any member may have the proof.
func (u *updater) checkSilentNodes(members *memberScan) error {
	committee := members.findWeakCommittee()
	if err := members.checkSilentVoters(u.LostMembers); err != nil || u.hasChosenBase() || committee == nil {
		return err
	}
	followsRestore := u.isLaunched() && members.getQuorumStatus(committee).LiveCount > 2*members.countIntactVoters(committee)
	var silent []identity.NodeID
	for _, member := range members.registry.ListMembers() {
		// A node that is catching up, as in a partition, still reports its proof.
		_, hasReported := members.checkpoints.committeeHistories[member.NodeID]
		record := members.directory.GetRecord(member.NodeID)
		if (followsRestore || record != nil && !record.CanVote()) && !hasReported && !slices.Contains(u.LostMembers, member.NodeID) {
			silent = append(silent, member.NodeID)
		}
	}
	if len(silent) == 0 {
		return nil
	}
	return fmt.Errorf("%s, so the silent publishers or members [%s] may have acknowledged rounds after round %d, which only --base-round %s gives up",
		members.describeAnswers(committee), formatNodeIDs(silent), members.getNewestRound(), formatBaseRound(members.getNewestRound()))
}

// checkSilentVoters fails if voters that are not among lost may be certifying rounds beyond
// a partition. Half of the voters with intact disks intersect every quorum, which excludes that.
func (s *memberScan) checkSilentVoters(lost []identity.NodeID) error {
	for _, committee := range s.listConsentingCommittees() {
		voters := committee.ListVoters(s.directory)
		silent := slices.DeleteFunc(slices.Clone(voters), func(id identity.NodeID) bool {
			return s.hasAnswered(id) || !s.registry.HasMember(id) || slices.Contains(lost, id)
		})
		if len(silent) > 0 && !s.isHalfIntact(committee) {
			return fmt.Errorf("%s, so %d silent voters may be cut off with acknowledged rounds", s.describeAnswers(committee), len(silent))
		}
	}
	return nil
}

// checkSealing fails unless the live members can seal rounds once lost are removed.
func (s *memberScan) checkSealing(live *membership.Directory, lost []identity.NodeID) error {
	remaining := slices.DeleteFunc(slices.Clone(s.directory.ListRecords()), func(record *membership.Record) bool {
		return !s.registry.HasMember(record.NodeID) || slices.Contains(lost, record.NodeID)
	})
	outcome := seal.CountSigners(membership.NewDirectory(remaining), s.getNewestRound()+1, func(record *membership.Record) bool {
		// Publishers that are all down start after this command.
		return live.GetRecord(record.NodeID) != nil || record.IsPublisher && len(live.ListPublishers()) == 0
	})
	if !outcome.CanSeal() {
		return fmt.Errorf("most custodians answered for only %d columns, and a seal needs %d", outcome.CountColumns(), round.DataColumnCount)
	}
	return nil
}
