package health

import "slices"

// Problems of a node that has joined with a code. Each replaces NotRegistered.
var (
	AwaitingAdmission = Kind{"awaiting_admission", SeverityWarning,
		"Leave the node running. The cooperative admits only running nodes, in waves."}
	InvitationUnusable = Kind{"invitation_unusable", SeverityWarning,
		"Get a new code from the cooperative, and run 'colonnade join' with it on this data directory."}
)

// omitRefusalEffects removes, from the problems of a node that awaits admission, those that follow from the
// members' limit on connections of unregistered nodes. AwaitingAdmission says whether its link works.
func omitRefusalEffects(problems []Problem) []Problem {
	if !HasProblem(problems, AwaitingAdmission.Code) {
		return problems
	}
	effects := []Kind{NoPeers, Unreachable, CatchingUp, MembersDown, QuorumAtRisk, NoNewRounds, RoundsNotAccepted, RoundsNotSealed}
	return slices.DeleteFunc(problems, func(problem Problem) bool {
		return slices.ContainsFunc(effects, func(kind Kind) bool { return kind.Code == problem.Code })
	})
}

func (s Observations) hasJoinRequest() bool {
	return slices.ContainsFunc(s.Reported, func(problem Problem) bool {
		return problem.Code == AwaitingAdmission.Code || problem.Code == InvitationUnusable.Code
	})
}
