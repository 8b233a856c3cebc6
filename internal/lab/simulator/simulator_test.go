package simulator

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// smallScenario is a healthy network to which tests append events.
const smallScenario = `
dissemination = "forest"
members = 48
rounds = 2
scale = 8
warm_up = "8s"
`

func resolvePlan(t *testing.T, text string) *scenario.Plan {
	return resolveFile(t, parseScenario(t, text), scenario.Overrides{})
}

func TestHealthyNetworkAcceptsAndIsTraced(t *testing.T) {
	t.Parallel()
	plan := resolvePlan(t, smallScenario)
	result, err := Run(t.Context(), plan, Options{TimelineCount: 2})
	require.NoError(t, err)
	require.Empty(t, result.Report.Violations)
	require.Zero(t, result.Report.NotAcceptedCount)
	require.Equal(t, 2*48, result.Report.AcceptSeconds.Count)
	require.Greater(t, result.Report.ReceivedPerUsefulByte, 1.0)

	stages := result.Figures.Stages
	require.InDelta(t, float64(result.Report.AcceptSeconds.Max), stages.Accepted.Max, 1e-5)
	require.Positive(t, stages.Header.P50)
	require.Less(t, stages.CustodyStored.P50, min(stages.Seal.P50, stages.Receipts.P50))
	parts := result.Figures.MedianWait
	require.InDelta(t, stages.Accepted.P50, parts.FirstByte+parts.NeededChunks+parts.OtherChunks+parts.Idle+parts.Seal+parts.Receipts+parts.VerifyAndCommit, 0.01)
	require.Less(t, stages.Header.P50, stages.LastSampleChunk.P50)
	require.Less(t, max(stages.LastCustodyChunk.Max, stages.LastSampleChunk.Max), stages.Accepted.Max)

	slowest, kindCounts := result.Figures.Timelines[0], map[ChunkKind]int{}
	require.InDelta(t, stages.Accepted.Max, float64(slowest.Accepted), 1e-9)
	for _, chunk := range slowest.Chunks {
		kindCounts[chunk.Kind]++
		require.Less(t, chunk.Path[0].Sent, chunk.Path[0].Arrived)
	}
	stripeCount := plan.RowCount / plan.StripeRows
	require.Equal(t, sampling.SampleCount*stripeCount, kindCounts[KindSample])
	var summary strings.Builder
	require.NoError(t, result.Figures.WriteSummary(&summary))
	require.Contains(t, summary.String(), fmt.Sprintf("%s, round %d", slowest.Node, slowest.Round))
}

func TestResultDependsOnlyOnTheSeed(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const faults = `
[[event]]
action = "power_loss"
round = 1
offset = "200ms"
share = 0.2
[[event]]
action = "custody_change"
round = 1
share = 0.1
groups = 12
[[clients]]
protocol = "peer"
count = 2
rate = 2
`
	simulate := func(seed, workerCount int) string {
		plan := resolvePlan(t, fmt.Sprintf("seed = %d\npreloaded_rounds = 2%s%s", seed, smallScenario, faults))
		result, err := Run(t.Context(), plan, Options{WorkerCount: workerCount, TimelineCount: 3})
		require.NoError(t, err)
		encoded, err := json.Marshal([]any{result.Report.Simulation, result.History})
		require.NoError(t, err)
		return string(encoded)
	}
	expected := simulate(1, 1)
	require.True(t, expected == simulate(1, 5), "the results for 1 and 5 workers differ")
	require.False(t, expected == simulate(2, 1), "the results for seeds 1 and 2 are equal")
}

func TestRoundsReleasedDuringAPartitionOfThePublisherSpread(t *testing.T) {
	t.Parallel()
	const partition = "[[event]]\naction = \"partition\"\nround = 1\noffset = \"-1s\"\nclass = \"publisher\"\nduration = \"20s\"\n"
	result, err := Run(t.Context(), resolvePlan(t, smallScenario+partition), Options{WorkerCount: 1})
	require.NoError(t, err)
	require.Empty(t, result.Report.Violations)
	require.Zero(t, result.Report.NotAcceptedCount)
}

func TestGossipsubIsRefused(t *testing.T) {
	t.Parallel()
	_, err := Run(t.Context(), resolvePlan(t, "dissemination = \"gossipsub\"\nmembers = 16"), Options{})
	require.ErrorIs(t, err, ErrGossipsub)
}

func TestCanceledContextEndsTheRun(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Run(ctx, resolvePlan(t, smallScenario), Options{})
	require.ErrorIs(t, err, context.Canceled)
}

func TestGeneratedScenariosAreValid(t *testing.T) {
	for seed := range uint64(1000) {
		_, err := scenario.Parse("sweep.toml", []byte(AddCustomer(seed, GenerateScenarioWithLinks(seed))))
		require.NoError(t, err, "seed %d", seed)
	}
}

func TestRandomFaultSchedulesKeepThePromises(t *testing.T) {
	// In seed 10715 a member with a full disk changes its address. In 10880 members miss a round and raise their custody.
	// In 11023 only a withholding publisher advertises a sampled column.
	for _, seed := range []uint64{9, 10, 11, 12, 13, 14, 15, 16, 10715, 10880, 11023} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if seed > 10 {
				longtest.SkipUnlessEnabled(t)
			}
			t.Parallel()
			result, err := RunText(t.Context(), GenerateScenarioWithLinks(seed))
			require.NoError(t, err)
			require.Empty(t, result.Report.Violations, "print the schedule with: colonnade-lab sweep --seed %d --print", seed)
		})
	}
}

func TestSchedulesThatOnceFailedKeepThePromises(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	// Seeds 380 and 393 cut the publisher off for several rounds. Seed 405 has
	// rebuilders that stall. Seed 644 restarts members while the publisher's clock is ahead.
	// Seed 835 reveals a withheld round while members wait for rebuilders, and 1808
	// after the publisher's restart. In 1206 and 1352 a header waits through a pause.
	// Seeds 2675 and 3705 have a stalling rebuilder, and 4307 a late header and a wrong clock.
	for _, seed := range []uint64{1, 2, 3, 4, 5, 6, 7, 8, 380, 393, 405, 644, 835, 1206, 1352, 1808, 2675, 3705, 4307} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			result, err := Run(t.Context(), resolvePlan(t, generateBaseScenario(seed)), Options{WorkerCount: 1})
			require.NoError(t, err)
			require.Empty(t, result.Report.Violations, generateBaseScenario(seed))
		})
	}
}

// A change of the generator or of the protocol's timing must not leave this schedule without its subject.
func TestScheduleWithACustomerReachesItsFaultsAndKeepsThePromises(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const seed = 17
	result, err := RunText(t.Context(), AddCustomer(seed, GenerateScenarioWithLinks(seed)))
	require.NoError(t, err)
	require.Empty(t, result.Report.Violations)
	recorded := result.History
	require.True(t, slices.ContainsFunc(recorded.Terms, func(term history.Term) bool { return term.Node != recorded.Terms[0].Node }), "no failover")
	require.True(t, slices.ContainsFunc(recorded.Faults, func(fault history.Fault) bool {
		return fault.Action == scenario.ActionRegister || fault.Action == scenario.ActionUnregister
	}), "no registry change")
	publishersBySubmission, hasRetry := map[uint64]int{}, false
	for _, submission := range recorded.Submissions {
		if previous, isRepeated := publishersBySubmission[submission.Number]; isRepeated && submission.IsKeyed {
			hasRetry = hasRetry || previous != submission.Node && submission.Outcome == history.OutcomeOK
		}
		publishersBySubmission[submission.Number] = submission.Node
	}
	require.True(t, hasRetry, "no retry was acknowledged by another publisher")
}

func TestShortScenariosKeepThePromises(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	paths, err := filepath.Glob("../../../scenarios/ci/*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			file, err := scenario.Load(path)
			require.NoError(t, err)
			plan, err := file.Resolve(scenario.Overrides{Dissemination: "forest"})
			require.NoError(t, err)
			result, err := Run(t.Context(), plan, Options{WorkerCount: 1})
			require.NoError(t, err)
			requireNoViolation(t, result)
		})
	}
}
