package coverage

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
)

// QuorumState says whether enough members are up for a step of publishing.
type QuorumState string

// The states of a quorum.
const (
	QuorumSafe QuorumState = "safe"
	// QuorumAtRisk means that failures have left a third or less of the full margin.
	QuorumAtRisk QuorumState = "at_risk"
	// QuorumLost means too few live members, or too few columns among them.
	QuorumLost QuorumState = "lost"
	// QuorumUnconfirmed means that too few voters answered an auditor, while the network went on committing.
	QuorumUnconfirmed QuorumState = "unconfirmed"
	// QuorumUnknown means that the auditor lacks the acting committee. The counts are then those of the registry's.
	QuorumUnknown QuorumState = "unknown"
)

// Committees are the inputs of Margins.
type Committees struct {
	// Acting is that of the newest term, or nil if it is unknown. Registered may be nil too.
	Acting, Registered *membership.Committee
	// IsSealing is set if the newest term needs seals and checkpoints.
	IsSealing bool
	// IsSuspended is set while an update keeps every term from starting.
	IsSuspended bool
}

// FindCommittees looks for the newest term's committee in registry, proof and previous, an
// earlier result. Every argument but file may be nil.
func FindCommittees(
	file *network.File, registry *membership.Registry, newest *round.Header, proof *checkpoint.Proof, previous *membership.Committee,
) Committees {
	var term round.Term
	if newest != nil {
		term = newest.Term
	}
	candidates := []*membership.Committee{registry.GetCommittee(), previous}
	if proof != nil {
		candidates = append(candidates, proof.Committee)
		if proof.Checkpoint.Term.Compare(term) > 0 {
			term = proof.Checkpoint.Term
		}
	}
	committees := Committees{
		Registered: registry.GetCommittee(), IsSealing: term.IsSealing(), IsSuspended: file.IsSuspended,
	}
	for _, candidate := range candidates {
		if candidate != nil && candidate.Hash == term.Committee {
			committees.Acting = candidate
		}
	}
	// No earlier committee has a say in the next term.
	if term.IsZero() || term.Configuration < file.CommitteeReplacement.Version {
		committees.Acting = committees.Registered
	}
	return committees
}

// Margins say how many members can fail before publishing stops, as one auditor sees it.
// A member counts as live if it has a record and is not known to be down.
type Margins struct {
	Committee Committee `json:"committee"`
	Quorum    Quorum    `json:"quorum"`
	Sealing   Sealing   `json:"sealing"`
	// Risks has those that are lost first.
	Risks []Risk `json:"risks"`
}

// Committee describes the acting committee.
type Committee struct {
	// Version is that of the registry which seated it.
	Version uint64 `json:"version"`
	// PendingVersion is that of the registry's committee while it has other voters and has not taken over, or 0.
	PendingVersion uint64 `json:"pending_version"`
	// SeatableCount is the number of voters that a reseat would give.
	SeatableCount int `json:"seatable_count"`
}

// Quorum counts the acting committee. State is that for certificates and checkpoints.
type Quorum struct {
	membership.QuorumStatus
	State         QuorumState `json:"state"`
	ElectionState QuorumState `json:"election_state"`
}

// Sealing is the outcome if exactly the live members attest a new round.
type Sealing struct {
	// ColumnCount is the number of held columns. A seal needs round.DataColumnCount.
	ColumnCount int `json:"column_count"`
	// Margin members can fail, whichever they are. It is a lower bound, and negative without a seal.
	Margin int         `json:"margin"`
	State  QuorumState `json:"state"`
}

// AssessMargins combines the findings on the members of directory.
func AssessMargins(directory *membership.Directory, committees Committees, getFinding func(identity.NodeID) Finding) (m Margins) {
	isLive := func(record *membership.Record) bool { return !getFinding(record.NodeID).IsDown() }
	m.Sealing = assessSealing(directory, isLive)
	if acting := committees.Acting; acting != nil {
		canVote := func(record *membership.Record) bool {
			return isLive(record) && !getFinding(record.NodeID).IsVoteRecovering
		}
		m.Quorum, m.Committee.Version = assessQuorum(acting.GetQuorumStatus(directory, canVote)), acting.Version
		if next := committees.Registered; next != nil && next.Version > acting.Version &&
			!slices.Equal(next.ListVoters(directory), acting.ListVoters(directory)) {
			m.Committee.PendingVersion = next.Version
		}
	} else if m.Quorum = assessQuorum(committees.Registered.GetQuorumStatus(directory, isLive)); committees.Registered != nil {
		m.Quorum.State, m.Quorum.ElectionState = QuorumUnknown, QuorumUnknown
	}
	for _, record := range directory.ListRecords() {
		if m.Committee.SeatableCount == membership.MaxCommitteeSize {
			break
		} else if record.CanVote() && isLive(record) {
			m.Committee.SeatableCount++
		}
	}
	m.Risks = m.listRisks(committees.IsSuspended)
	return m
}

func classifyMargin(margin, fullMargin int) QuorumState {
	switch {
	case margin < 0:
		return QuorumLost
	case margin < fullMargin && 3*margin <= fullMargin:
		return QuorumAtRisk
	default:
		return QuorumSafe
	}
}

func assessQuorum(status membership.QuorumStatus) Quorum {
	quorum := Quorum{
		QuorumStatus: status, State: classifyMargin(status.Margin, status.VoterCount-status.Quorum),
		ElectionState: classifyMargin(status.ElectionMargin, status.VoterCount-status.ElectionQuorum),
	}
	if status.ColumnCount < round.DataColumnCount {
		quorum.State = QuorumLost
	}
	return quorum
}

func assessSealing(directory *membership.Directory, isLive func(*membership.Record) bool) Sealing {
	tally := seal.NewSignedTally(directory, ^round.Number(0))
	full := Sealing{ColumnCount: tally.GetOutcome().CountColumns(), Margin: tally.GetMargin()}
	tally.RemoveSigners(directory, func(record *membership.Record) bool { return !isLive(record) })
	live := Sealing{ColumnCount: tally.GetOutcome().CountColumns(), Margin: tally.GetMargin()}
	live.State = classifyMargin(live.ColumnCount-round.DataColumnCount, full.ColumnCount-round.DataColumnCount)
	// In a large network all columns lose their majority together. In a small one, Margin is too coarse.
	if live.State == QuorumSafe && full.Margin >= 3 {
		live.State = classifyMargin(live.Margin, full.Margin)
	}
	return live
}
