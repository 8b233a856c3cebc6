package coverage

import (
	"cmp"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

// The states of a RosterEntry besides the failure outcomes.
const (
	StateAudited = "audited"
	// StateLive is a member that is up, and had no cell to check.
	StateLive = "live"
	// StateUnchecked is a member that a sample has left out.
	StateUnchecked = "unchecked"
	// StateNeverStarted is a registered member that has not signed a record.
	StateNeverStarted = "never_started"
)

// RosterEntry describes one registered member.
type RosterEntry struct {
	NodeID identity.NodeID `json:"node_id"`
	State  string          `json:"state"`
	// Role is publisher, full or member. It and Version are empty for StateNeverStarted.
	Role    string `json:"role"`
	Version string `json:"version"`
	// IsVoter refers to the acting committee.
	IsVoter bool `json:"is_voter"`
}

// IsChecked reports whether the audit knows the member's state.
func (e RosterEntry) IsChecked() bool { return e.State != StateUnchecked }

// IsUp reports whether the member has answered.
func (e RosterEntry) IsUp() bool {
	return e.IsChecked() && e.State != StateNeverStarted && e.State != string(OutcomeUnreachable)
}

// IsSettled reports whether the member is up and has failed no check.
func (e RosterEntry) IsSettled() bool { return e.State == StateAudited || e.State == StateLive }

// BuildRoster returns an entry for each member of registry.
func BuildRoster(
	registry *membership.Registry, directory *membership.Directory, acting *membership.Committee, getFinding func(identity.NodeID) Finding,
) []RosterEntry {
	roster := []RosterEntry{}
	for _, member := range registry.ListMembers() {
		entry := RosterEntry{NodeID: member.NodeID, State: StateNeverStarted, IsVoter: acting.HasSeat(member.NodeID)}
		if record := directory.GetRecord(member.NodeID); record != nil {
			finding := getFinding(member.NodeID)
			entry.State = cmp.Or(string(finding.Outcome), StateLive)
			if finding.Outcome == OutcomePassed {
				entry.State = StateAudited
			} else if finding == (Finding{}) {
				entry.State = StateUnchecked
			}
			entry.Role, entry.Version = "member", getVersion(record)
			if record.IsPublisher {
				entry.Role, entry.IsVoter = "publisher", false
			} else if record.IsFullCustody() {
				entry.Role = "full"
			}
		}
		roster = append(roster, entry)
	}
	return roster
}

func getVersion(record *membership.Record) string { return cmp.Or(record.SoftwareVersion, "unknown") }
