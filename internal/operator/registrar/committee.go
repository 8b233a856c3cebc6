package registrar

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const reseatRemedy = "A new member that is not running gets no seat, so run 'colonnade registry committee --reseat' once it is up."

var errNoCommittee = errors.New("the registry has no committee; seat one with 'colonnade registry committee --reseat'")

// Voter is a member of the committee that is not known to be a publisher.
type Voter struct {
	NodeID    identity.NodeID `json:"node_id"`
	HasRecord bool            `json:"has_record"`
}

// CommitteeDescription is the committee of the newest registry.
type CommitteeDescription struct {
	// HasRecords is set if the members' records were downloaded.
	HasRecords bool    `json:"has_records"`
	Quorum     int     `json:"quorum"`
	Voters     []Voter `json:"voters"`
}

// DescribeCommittee returns the committee of the newest registry.
func (r *Registrar) DescribeCommittee(ctx context.Context) (CommitteeDescription, error) {
	registry, err := r.LoadRegistry(ctx)
	if err != nil {
		return CommitteeDescription{}, err
	}
	if registry.GetCommittee() == nil {
		return CommitteeDescription{}, errNoCommittee
	}
	assessed := assessment{directory: r.downloadDirectory(ctx)}
	description := CommitteeDescription{HasRecords: assessed.directory != nil, Voters: []Voter{}}
	for _, id := range assessed.listVoters(registry.GetCommittee()) {
		description.Voters = append(description.Voters, Voter{NodeID: id, HasRecord: assessed.getRecord(id) != nil})
	}
	description.Quorum = membership.GetQuorum(len(description.Voters))
	return description, ctx.Err()
}

// signRegistry returns the version after previous, with the stakes after the change.
func (a assessment) signRegistry(key ed25519.PrivateKey, version uint64, previous *membership.Registry, edit Edit) (*membership.Registry, error) {
	members := a.members
	var seats []identity.NodeID
	switch {
	case edit.IsReseating && len(edit.seatable) > 0:
		isSeatable := map[identity.NodeID]bool{}
		for _, id := range edit.seatable {
			isSeatable[id] = true
		}
		seats = membership.SeatCommittee(key, slices.DeleteFunc(slices.Clone(members), func(member membership.Member) bool { return !isSeatable[member.NodeID] }), nil)
	case edit.IsReseating:
		seats = membership.SeatCommittee(key, members, cmp.Or(a.live, a.getKnownRecords()))
		if len(seats) == 0 {
			return nil, errors.New("no member can be seated, because none has a record and is up")
		}
		for _, id := range edit.unstartedSeats {
			if _, isMember := a.after[id]; isMember && len(seats) < membership.MaxCommitteeSize && !slices.Contains(seats, id) {
				seats = append(seats, id)
			}
		}
	case a.live != nil && len(membership.SeatCommittee(key, members, a.live)) > 0:
		seats = membership.ChooseSeats(key, previous, members, a.live)
	default:
		seats = membership.ChooseSeats(key, previous, members, a.directory)
	}
	return membership.SignRegistryWithSections(key, a.network.NetworkID, version, members, seats, previous, a.sections)
}

// getKnownRecords returns the directory, or else an empty one.
func (a assessment) getKnownRecords() *membership.Directory {
	return cmp.Or(a.directory, membership.NewDirectory(nil))
}

func (a assessment) listVoters(committee *membership.Committee) []identity.NodeID {
	return committee.ListVoters(a.getKnownRecords())
}

// getQuorumStatus counts each voter that has started as live.
func (a assessment) getQuorumStatus(committee *membership.Committee) membership.QuorumStatus {
	return committee.GetQuorumStatus(a.getKnownRecords(), func(*membership.Record) bool { return true })
}

// needsMoreSeats reports whether committee is a list whose voters are known to keep too few columns for a certificate.
func (a assessment) needsMoreSeats(committee *membership.Committee) bool {
	return a.directory != nil && committee.IsList() && a.getQuorumStatus(committee).ColumnCount < round.DataColumnCount
}

// checkQuorum sets the figures of the committee and adds its hazards.
func (a assessment) checkQuorum(impact *Impact, committee Comparison[*membership.Committee]) {
	before, after := a.getQuorumStatus(committee.Before), a.getQuorumStatus(committee.After)
	impact.VoterCount, impact.Quorum = Comparison[int]{before.VoterCount, after.VoterCount}, Comparison[int]{before.Quorum, after.Quorum}
	impact.StartedVoterCount = Comparison[int]{before.LiveCount, after.LiveCount}
	acting := cmp.Or(a.acting, committee.Before)
	hadConsent := a.countConsent(acting, a.before).isSufficient()
	consent := a.countConsent(acting, a.after)
	if a.live != nil && !hadConsent && !consent.isSufficient() {
		impact.Warnings = append(impact.Warnings, fmt.Sprintf("Only %d voters of the acting committee are up, and %d must consent to the next one. "+
			"Start more. If the others are gone for good, and not only slow, run 'colonnade network update --replace-committee'.", consent.liveCount, consent.getQuorum()))
	}
	switch {
	case a.isLaunched() && hadConsent && !consent.isSufficient():
		impact.addHazard("Only %d voters of the current committee remain, and %d must consent to the next one, so acknowledgements stop. Remove members in smaller steps.",
			consent.liveCount, consent.getQuorum())
	case a.live != nil && 2*after.VoterCount < min(before.VoterCount, a.seatableCount):
		impact.addHazard("Only %d members answered and get a seat. Check this machine's connection.", after.VoterCount)
	case losesDataColumns(Comparison[int]{before.ColumnCount, after.ColumnCount}):
		impact.addHazard("The voters keep only %d columns and a certificate needs %d, so acknowledgements stop.", after.ColumnCount, round.DataColumnCount)
	case a.needsMoreSeats(committee.After):
		impact.Warnings = append(impact.Warnings, fmt.Sprintf("The voters keep only %d columns and a certificate needs %d. %s",
			after.ColumnCount, round.DataColumnCount, reseatRemedy))
	case a.directory != nil && after.ElectionMargin < 0:
		impact.Warnings = append(impact.Warnings, "Too few voters have joined for a quorum, so the new committee takes over only once more have. "+
			"A new member that is running joins by itself. Start the others, or run 'colonnade registry committee --reseat'.")
	case a.directory != nil && after.VoterCount-after.LiveCount > before.VoterCount-before.LiveCount && 2*after.ElectionMargin < before.ElectionMargin:
		impact.Warnings = append(impact.Warnings, fmt.Sprintf("Voters that have not started lower the failures that an election tolerates from %d to %d. "+
			"Start them, or run 'colonnade registry committee --reseat'.", before.ElectionMargin, after.ElectionMargin))
	}
}

// consent counts the voters of an outgoing committee.
type consent struct {
	voterCount int
	// liveCount and downCount count those that have started and are still members.
	liveCount, downCount int
}

// countConsent takes a voter for live unless it is known to be down or never to have started.
func (a assessment) countConsent(committee *membership.Committee, members Stakes) (counts consent) {
	if committee == nil {
		return counts
	}
	voters := a.listVoters(committee)
	for _, id := range committee.Seats {
		// Nodes delete the record of a removed publisher, so its seat then counts as a voter's.
		_, isMember := members[id]
		if isMember && !slices.Contains(voters, id) {
			continue
		}
		counts.voterCount++
		switch {
		case !isMember || a.directory != nil && a.getRecord(id) == nil:
		case a.live != nil && a.live.GetRecord(id) == nil:
			counts.downCount++
		default:
			counts.liveCount++
		}
	}
	return counts
}

func (c consent) getQuorum() int { return membership.GetElectionQuorum(c.voterCount) }

func (c consent) isSufficient() bool {
	return c.liveCount >= c.getQuorum() || 2*c.liveCount >= c.voterCount && c.downCount == 0
}
