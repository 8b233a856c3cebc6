package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// failMemberHost makes the member's host lose power at a second, and return a second later.
func (f *fixture) failMemberHost(second float64) {
	f.addFault(memberIndex, scenario.ActionPowerLoss, second).Cause = history.CauseHostFailure
	f.addFault(memberIndex, scenario.ActionStart, second+1).Cause = history.CauseHostFailure
}

func TestRunWithoutCommitsIsInvalid(t *testing.T) {
	runSealedCases(t, promiseNone, []historyCase{
		{"no commit", "no node recorded a commit", func(f *fixture) { f.Commits = nil }},
	})
}

func TestSkippedRulesAreReported(t *testing.T) {
	plan := resolveFixturePlan(t)
	for _, testCase := range []struct {
		rule, reason string
		rounds       []round.Number
		change       func(*fixture)
	}{
		{"final content of the stores", "only a simulation records it", nil, func(*fixture) {}},
		{"members' copies of a round that is certified", "the history has no commit", []round.Number{9}, func(f *fixture) { f.Commits = nil }},
		{"custodians' copies at the first acceptance", "a failed host may have lost records", []round.Number{9}, func(f *fixture) {
			f.failMemberHost(110)
		}},
		{"sampling and acceptance deadlines", "the publisher equivocated", []round.Number{2}, (*fixture).equivocateRound},
		{"storage deadline after the first acceptance", "the publisher equivocated, or withheld a round that needs no seal", []round.Number{2}, (*fixture).equivocateRound},
		{"acceptance deadline", "no current term has released the round or a descendant", []round.Number{9}, func(f *fixture) {
			f.keepPending(memberIndex)
			f.addFault(scenario.PublisherIndex, scenario.ActionKill, 110)
			f.addFault(scenario.PublisherIndex, scenario.ActionStart, 111)
		}},
	} {
		t.Run(testCase.reason, func(t *testing.T) {
			f := newFixture(t, plan)
			f.acknowledgeRound()
			f.sealRound()
			testCase.change(f)
			f.Sort()
			result, err := Check(f.History)
			require.NoError(t, err)
			require.Contains(t, result.SkippedRules, history.SkippedRule{Rule: testCase.rule, Reason: testCase.reason, Rounds: testCase.rounds})
		})
	}
}
