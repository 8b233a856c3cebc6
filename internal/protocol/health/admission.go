package health

import "slices"

// Problems of a node that has joined with a code. Each replaces NotRegistered.
var (
	AwaitingAdmission = Kind{"awaiting_admission", SeverityWarning,
		"Leave the node running. The cooperative admits only running nodes, in waves."}
	InvitationUnusable = Kind{"invitation_unusable", SeverityWarning,
		"Get a new code from the cooperative, and run 'colonnade join' with it on this data directory."}
)

func (s Observations) hasJoinRequest() bool {
	return slices.ContainsFunc(s.Reported, func(problem Problem) bool {
		return problem.Code == AwaitingAdmission.Code || problem.Code == InvitationUnusable.Code
	})
}
