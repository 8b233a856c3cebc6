package simulator

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/checker"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/traffic"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func readScenario(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join("testdata", name+".toml"))
	require.NoError(t, err)
	return string(text)
}

// simulateWithoutViolation also requires that every event hit its nodes.
func simulateWithoutViolation(t *testing.T, text string) *Result {
	t.Parallel()
	result, err := Run(t.Context(), resolvePlan(t, text), Options{WorkerCount: 1})
	require.NoError(t, err)
	requireNoViolation(t, result)
	require.Empty(t, result.Report.SkippedEvents)
	return result
}

// requireNoViolation also holds a simulation with short rounds to storage deadlines of its own interval.
func requireNoViolation(t *testing.T, result *Result) {
	require.Empty(t, result.Report.Violations)
	if result.History.Run.Interval < 12*time.Second {
		checked, err := checker.CheckAtOwnInterval(result.History)
		require.NoError(t, err)
		require.Empty(t, checked.Violations)
	}
}

// checkWithDefect returns what the checker alone finds after breakPublisher has changed the publisher.
func checkWithDefect(t *testing.T, name string, breakPublisher func(*protocol.Machine, core.RoundReleased)) []history.Violation {
	t.Parallel()
	s, err := newSimulation(resolvePlan(t, readScenario(t, name)), Options{WorkerCount: 1})
	require.NoError(t, err)
	addDefect(s.nodes[scenario.PublisherIndex], breakPublisher)
	result, err := s.run(t.Context())
	require.NoError(t, err)
	checked, err := checker.Check(result.History)
	require.NoError(t, err)
	return checked.Violations
}

func requireViolation(t *testing.T, violations []history.Violation, promise int, expected string) {
	require.True(t, slices.ContainsFunc(violations, func(violation history.Violation) bool {
		return violation.Promise == promise && strings.Contains(violation.Message, expected)
	}), "violations: %v", violations)
}

func TestScenariosOfPastFaultsKeepThePromises(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, name := range []string{
		"publisher-acceptance", "first-acceptance", "slow-clock", "stale-custodians", "stalling-full-custody",
		"new-term-with-slow-clock",
		"withheld-reduced-seal",
	} {
		t.Run(name, func(t *testing.T) { simulateWithoutViolation(t, readScenario(t, name)) })
	}
}

func TestAcknowledgedDataSurvivesThePublisherAndAllFullCustodyNodes(t *testing.T) {
	recorded := simulateWithoutViolation(t, readScenario(t, "acknowledgement")).History
	fault, acknowledgement := recorded.Faults[0], recorded.Submissions[1]
	require.Equal(t, scenario.SignalAcknowledgement, fault.Trigger)
	require.Equal(t, history.OutcomeOK, acknowledgement.Outcome)
	require.LessOrEqual(t, fault.At.Sub(acknowledgement.End), 10*time.Millisecond)
	require.Len(t, recorded.Certificates, 3)
}

func TestCheckerCatchesAnAcknowledgementAtTheRelease(t *testing.T) {
	violations := checkWithDefect(t, "acknowledgement", func(machine *protocol.Machine, event core.RoundReleased) {
		machine.Notify(core.RoundCertified{Header: event.Header})
		contents := checkpoint.Contents{Term: event.Header.Term, Round: event.Header.ID, FirstRound: 1}
		machine.Notify(core.CheckpointCommitted{Checkpoint: &checkpoint.Checkpoint{Contents: contents}})
	})
	requireViolation(t, violations, 6, "acknowledged data is lost")
}

func TestCheckerCatchesAPublisherThatAcceptsAtTheRelease(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	violations := checkWithDefect(t, "publisher-acceptance", func(machine *protocol.Machine, event core.RoundReleased) {
		machine.Notify(core.RoundAccepted{Header: event.Header})
	})
	requireViolation(t, violations, 5, "accepted round is lost")
}

func TestStalePublisherSupersedesOnlyUncertifiedRounds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, action := range []string{"old_disk", "wipe_disk"} {
		t.Run(action, func(t *testing.T) {
			// An election takes more than three fifths of the voters.
			text := strings.NewReplacer("old_disk", action, "0.55", "0.65").Replace(readScenario(t, "stale-majority"))
			result := simulateWithoutViolation(t, text)
			var superseded []round.Number
			for _, summary := range result.Report.Rounds {
				require.Equal(t, summary.IsSuperseded, summary.CertificateSeconds.IsInfinite(), "round %d", summary.Number)
				if summary.IsSuperseded {
					superseded = append(superseded, summary.Number)
				}
			}
			require.Equal(t, []round.Number{2, 3}, superseded)
			require.Empty(t, result.History.Equivocations)
		})
	}
}

func TestStaleMajorityBelowThreeFifthsElectsNobody(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, action := range []string{"old_disk", "wipe_disk"} {
		t.Run(action, func(t *testing.T) {
			text := strings.Replace(readScenario(t, "stale-majority"), "old_disk", action, 1)
			recorded := simulateWithoutViolation(t, text).History
			require.Greater(t, recorded.Terms[1].At, findFaultTime(recorded, scenario.ActionHeal))
			require.Empty(t, recorded.FindSuperseded())
		})
	}
}

func TestStandbyTakesOver(t *testing.T) {
	text, err := os.ReadFile("../../../scenarios/failover.toml")
	require.NoError(t, err)
	recorded := simulateWithoutViolation(t, strings.Replace(string(text), "members = 256", "members = 48", 1)).History
	for _, certificate := range recorded.Certificates {
		require.Equal(t, certificate.Round > 3, recorded.Nodes[certificate.Node].Class == scenario.ClassStandby, "round %d", certificate.Round)
	}
	require.Len(t, recorded.Certificates, recorded.Run.LiveRoundCount)
}

func TestPublisherThatDiesAtAGrantIsElectedAgain(t *testing.T) {
	recorded := simulateWithoutViolation(t, smallScenario+`event = [
  { action = "restart", round = 1, offset = "4s", class = "publisher", duration = "1s" },
  { action = "wipe_disk", round = 1, offset = "5s", class = "publisher", trigger = "grant" },
]`).History
	require.Equal(t, scenario.SignalGrant, recorded.Faults[2].Trigger)
	require.Len(t, recorded.Terms, 2)
	require.Len(t, recorded.Certificates, 2)
}

func TestStarvedRoundIsSampledBySomeButNeverAcceptedOrCertified(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, classes := range map[string]string{"honest committee": "", "lying minority": `class = [{ name = "liar", share = 0.2, behavior = "lie" }]`} {
		t.Run(name, func(t *testing.T) {
			result := simulateWithoutViolation(t, smallScenario+classes+"\nsettle = \"36s\"\nrelease = [{ rounds = [1], behavior = \"starve\" }]")
			starved, next := result.Report.Rounds[0], result.Report.Rounds[1]
			isOtherRound := func(transition history.Transition) bool { return transition.Round != 1 }
			require.Greater(t, len(slices.DeleteFunc(result.History.Samplings, isOtherRound)), 2,
				"the publisher and two members")
			require.Empty(t, slices.DeleteFunc(result.History.Acceptances, isOtherRound))
			require.True(t, starved.CertificateSeconds.IsInfinite())
			require.Equal(t, "not_certified", result.History.Submissions[0].Outcome)
			require.False(t, next.CertificateSeconds.IsInfinite())
		})
	}
}

func TestRoundsHaveThePlannedSizes(t *testing.T) {
	const text = "members = 48\nrounds = 8\nscale = 8\nmin_rows = 0\nidentities = \"random\"\nround_interval = \"4s\"\nscheme = \"sha256\"\n" +
		`clients = [{ protocol = "peer", count = 1, rate = 4 }]`
	result, rowCounts := simulateWithoutViolation(t, text), map[int]bool{}
	for index, planned := range resolvePlan(t, text).Rounds {
		require.Equal(t, planned.RowCount, result.Report.Rounds[index].RowCount)
		rowCounts[planned.RowCount] = true
	}
	require.Greater(t, len(rowCounts), 2)
}

func TestFullCustodyNodesAcceptOnlyOnceMembersStoreTheRound(t *testing.T) {
	t.Parallel()
	s, err := newSimulation(resolvePlan(t, smallScenario+"full_custody = { count = 4, min_count = 4 }"), Options{WorkerCount: 1})
	require.NoError(t, err)
	result, err := s.run(t.Context())
	require.NoError(t, err)
	certificate := result.History.Certificates[0]
	id := round.ID{Number: certificate.Round, Hash: certificate.HeaderHash}
	for _, node := range s.listUndisturbed(scenario.RoleFull) {
		acceptedAt := convertTime(node.getTrace(id).acceptedAt)
		var stored round.ColumnSet
		for _, commit := range result.History.Commits {
			isMember := s.nodes[commit.Node].planned.Role == scenario.RoleMember
			if isMember && commit.HeaderHash == id.Hash && commit.At <= acceptedAt {
				stored = stored.Union(commit.Columns.ColumnSet)
			}
		}
		require.GreaterOrEqual(t, stored.Len(), round.DataColumnCount)
		require.Less(t, acceptedAt.Sub(certificate.At), time.Second, "the certificate was not pushed")
	}
	require.Empty(t, result.Report.Violations)
}

// After a failover, the clients of two publishers can give one number two lengths.
func TestSubmissionWithAnotherLengthIsNotARetry(t *testing.T) {
	t.Parallel()
	const number = 100
	s, err := newSimulation(resolvePlan(t, "members = 48\nrounds = 2\nscale = 8\n"), Options{WorkerCount: 1})
	require.NoError(t, err)
	s.addTask(0, func() {
		s.nodes[scenario.PublisherIndex].publisher.submitAfter(0, []history.Submission{{Number: number, ByteCount: 1000}, {Number: number, ByteCount: 2000}})
	})
	result, err := s.run(t.Context())
	require.NoError(t, err)
	var lengths []int64
	for _, submission := range result.History.Submissions {
		if submission.Number == number {
			lengths = append(lengths, submission.Reference.Length)
		}
	}
	require.ElementsMatch(t, []int64{1000, 2000}, lengths)
}

func TestEndingCoversAnAcknowledgementDuringTheFinalReads(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	s, err := newSimulation(resolvePlan(t, readScenario(t, "late-acknowledgement")), Options{WorkerCount: 1})
	require.NoError(t, err)
	member, isResumed := s.nodes[len(s.nodes)-1], false
	resume := scenario.Fault{Action: scenario.ActionResume, Nodes: []int{scenario.PublisherIndex}}
	addDefect(member, func(*protocol.Machine, core.Event) {
		if len(s.history.Inventories) > 0 && !isResumed {
			isResumed = true
			member.deferCall(func() {
				s.applyFault(resume)
				// This reader makes the final reads outlast the acknowledgement.
				s.startReader(func(ctx context.Context, client traffic.Reader, _ func(history.Record)) {
					_ = client.Sleep(ctx, s.plan.Interval/2)
				})
			})
		}
	})
	result, err := s.run(t.Context())
	require.NoError(t, err)
	require.Empty(t, result.Report.Violations)
	recorded := result.History
	last := recorded.Checkpoints[len(recorded.Checkpoints)-1]
	require.Less(t, recorded.Recoveries[0].At, last.At)
	require.Less(t, last.At, recorded.Inventories[0].At)
}
