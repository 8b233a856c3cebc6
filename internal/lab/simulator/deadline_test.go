package simulator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// delayPattern matches the checker's messages about a missed deadline or an unanswered read.
const delayPattern = `\ds after (the release|the first acceptance|the (rebuild )?deadline|a full-custody node)|still pending after|^gave no answer`

func loadLinkPlan(t *testing.T, name string) *scenario.Plan {
	file, err := scenario.Load("../../../scenarios/links/" + name + ".toml")
	require.NoError(t, err)
	plan, err := file.Resolve(scenario.Overrides{})
	require.NoError(t, err)
	return plan
}

// runWithDelays requires that plan causes no wrong answer and that all nodes catch up.
// It returns a test that fails if a deadline was missed or a read got no answer.
func runWithDelays(t *testing.T, plan *scenario.Plan, hosts HostLayout) func(testing.TB) {
	result, err := Run(t.Context(), plan, Options{WorkerCount: 1, Hosts: hosts})
	require.NoError(t, err)
	for _, violation := range result.Report.Violations {
		require.Regexp(t, delayPattern, violation.Message, "%+v", violation)
	}
	return func(t testing.TB) { require.Empty(t, result.Report.Violations) }
}

func TestReadsAreAnsweredAfterUplinksFall(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	knownbug.AllowFailure(t, "P1", runWithDelays(t, loadLinkPlan(t, "reads-on-slow-links"), HostLayout{}))
}

func TestReadsAreAnsweredOnAFloodedDownlink(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, "P1", runWithDelays(t, loadLinkPlan(t, "flooded-reads"), HostLayout{}))
}

func TestFaultsOnSlowLinksMissNoDeadline(t *testing.T) {
	runSeedsWithDelays(t, "P2", 9000149, 9000181, 9000268, 9000378, 9000501)
}

func TestRestartsOnSlowUplinksWithoutHubsMissNoDeadline(t *testing.T) {
	t.Parallel()
	runSeedsWithDelays(t, "P35", 1910052, 1910211)
}

func TestPartitionOfARestartedPublisherDuringAReleaseMissesNoDeadline(t *testing.T) {
	t.Parallel()
	longtest.SkipUnlessEnabled(t)
	runWithDelays(t, resolvePlan(t, AddCustomer(961261, GenerateScenarioWithLinks(961261))), HostLayout{})(t)
}

// Both schedules have a window of four rounds. In the first, a later term reuses a round number. In the
// second, the publisher is paused between the signing and the release of a submission's first round.
func TestRoundsAgeFromTheirActualRelease(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, seed := range []uint64{970478, 970513} {
		runWithDelays(t, resolvePlan(t, AddCustomer(seed, GenerateScenarioWithLinks(seed))), HostLayout{})(t)
	}
}

func TestPartitionDuringARebuildWithoutHubsMissesNoDeadline(t *testing.T) {
	t.Parallel()
	runSeedsWithDelays(t, "P5", 920066)
}

// The live substitutes' downloads run into the next round.
func TestRebuildThatMeetsTheNextRoundMissesNoDeadline(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	plan := resolvePlan(t, `
seed = 18
identities = "even"
members = 48
rounds = 2
scale = 8
scheme = "sha256"
full_custody = { count = 0 }
class = [{ name = "poor", share = 0.2, link = "poor" }]
link.poor = { uplink_mbit = 10, downlink_mbit = 25, queue = "300ms", jitter = "2ms", loss = 0.005 }
release = [{ rounds = [1], behavior = "starve" }]
event = [{ action = "partition", round = 1, offset = "3800ms", share = 0.6, keep_custodian_share = 0.0, duration = "20s" }]
`)
	knownbug.AllowFailure(t, "P5", runWithDelays(t, plan, HostLayout{}))
}

func runSeedsWithDelays(t *testing.T, bugID string, seeds ...uint64) {
	longtest.SkipUnlessEnabled(t)
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			knownbug.AllowFailure(t, bugID, runWithDelays(t, resolvePlan(t, AddCustomer(seed, GenerateScenarioWithLinks(seed))), HostLayout{}))
		})
	}
}

func TestLinksTooSlowForAReleasedRoundMissNoDeadline(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "P3", runWithDelays(t, loadLinkPlan(t, "links-below-floor"), HostLayout{}))
}

// All members share one core with a seventh of the modeled speed.
func TestMembersWithoutEnoughCPUTimeMissNoDeadline(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	hosts := HostLayout{Count: 4, DedicatedCount: 3, ComputerOptions: netmodel.ComputerOptions{CoreCount: 1, Slowdown: 7}}
	knownbug.AllowFailure(t, "P4", runWithDelays(t, resolvePlan(t, "members = 24\nrounds = 3\nwarm_up = \"60s\""), hosts))
}

func TestMembersRebuildInTimeWithoutPublisherAndFullCustodyNode(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	plan := resolvePlan(t, `
members = 48
rounds = 2
scale = 8
settle = "48s"
full_custody = { count = 0 }
class = [{ name = "poor", share = 0.4, link = "poor" }]
link.poor = { uplink_mbit = 10, downlink_mbit = 25, queue = "300ms", jitter = "2ms", loss = 0.005 }
release = [{ rounds = [2], behavior = "withhold", column_count = 80 }]
event = [{ action = "kill", class = "publisher", round = 2, trigger = "acceptance", duration = "24s" }]
`)
	knownbug.AllowFailure(t, "P5", runWithDelays(t, plan, HostLayout{}))
}

// The publisher releases 55 columns, and the further ones that a rebuild needs are samples of the slow members.
func TestGatheringFromSlowUplinksMissesNoDeadline(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	plan := resolvePlan(t, `
seed = 7
identities = "even"
dissemination = "pull"
members = 48
rounds = 4
min_rows = 48
scale = 8
scheme = "sha256"
full_custody = { count = 2 }
class = [{ name = "slow", share = 0.1, link = "slow" }]
link.slow = { uplink_mbit = 1.5, downlink_mbit = 12, queue = "700ms" }
link.home = { uplink_mbit = 25, downlink_mbit = 25, rate_change = [{ round = 1, offset = "-1s", uplink_mbit = 25, downlink_mbit = 6 }] }
release = [{ rounds = [1], behavior = "starve" }]
`)
	knownbug.AllowFailure(t, "P48", runWithDelays(t, plan, HostLayout{}))
}
