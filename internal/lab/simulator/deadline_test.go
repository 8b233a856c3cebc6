package simulator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/checker"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// delayPattern matches the checker's messages about a missed deadline or an unanswered read.
const delayPattern = `\ds after (the release|the first acceptance|the (rebuild )?deadline|a full-custody node)|still pending after|^gave no answer`

// pendingPattern matches those about a verdict that is late although the round is sampled.
const pendingPattern = `still pending after`

const (
	// maxSearchedSeedCount makes it unlikely that searchDelays misses a bug which one seed in 35 shows.
	maxSearchedSeedCount = 200
	maxParallelSeedCount = 8
)

func loadLinkScenario(t *testing.T, name string) *scenario.File {
	file, err := scenario.Load("../../../scenarios/links/" + name + ".toml")
	require.NoError(t, err)
	return file
}

func parseScenario(t *testing.T, text string) *scenario.File {
	file, err := scenario.Parse("test.toml", []byte(text))
	require.NoError(t, err)
	return file
}

func resolveFile(t *testing.T, file *scenario.File, overrides scenario.Overrides) *scenario.Plan {
	plan, err := file.Resolve(overrides)
	require.NoError(t, err)
	return plan
}

func loadLinkPlan(t *testing.T, name string) *scenario.Plan {
	return resolveFile(t, loadLinkScenario(t, name), scenario.Overrides{})
}

// listDelays requires that plan causes no wrong answer and that all nodes catch up.
// It returns the missed deadlines and the reads without an answer.
func listDelays(t *testing.T, plan *scenario.Plan, hosts HostLayout) (delays []string) {
	result, err := Run(t.Context(), plan, Options{WorkerCount: 1, Hosts: hosts})
	require.NoError(t, err)
	for _, violation := range result.Report.Violations {
		require.Regexp(t, delayPattern, violation.Message, "%+v", violation)
		delays = append(delays, fmt.Sprintf("%+v", violation))
	}
	return delays
}

// listSeedDelays returns listDelays for the plan of each seed. The plans run in parallel.
func listSeedDelays(t *testing.T, seeds []uint64, getPlan func(*testing.T, uint64) *scenario.Plan) [][]string {
	delays := make([][]string, len(seeds))
	t.Run("seed", func(t *testing.T) {
		for index, seed := range seeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				delays[index] = listDelays(t, getPlan(t, seed), HostLayout{})
			})
		}
	})
	return delays
}

// listSweepDelays is listDelays for the schedules of a sweep.
func listSweepDelays(t *testing.T, seeds ...uint64) []string {
	return slices.Concat(listSeedDelays(t, seeds, func(t *testing.T, seed uint64) *scenario.Plan {
		return resolvePlan(t, AddCustomer(seed, GenerateScenarioWithLinks(seed)))
	})...)
}

func selectDelays(delays []string, pattern string) []string {
	return slices.DeleteFunc(delays, func(delay string) bool { return !strings.Contains(delay, pattern) })
}

// searchDelays runs file with the seeds from firstSeed on, until one has delays that contain pattern, and returns those.
// It is for a bug that few seeds show, since any change of the protocol changes which ones do.
func searchDelays(t *testing.T, file *scenario.File, firstSeed uint64, pattern string) []string {
	getPlan := func(t *testing.T, seed uint64) *scenario.Plan {
		return resolveFile(t, file, scenario.Overrides{Seed: &seed})
	}
	for runCount := uint64(0); runCount < maxSearchedSeedCount && !t.Failed(); {
		seeds := make([]uint64, min(1+runCount, maxParallelSeedCount))
		for index := range seeds {
			seeds[index], runCount = firstSeed+runCount, runCount+1
		}
		for index, delays := range listSeedDelays(t, seeds, getPlan) {
			if delays = selectDelays(delays, pattern); len(delays) > 0 {
				t.Logf("seed %d has delays; with it as firstSeed, the search takes one run", seeds[index])
				return delays
			}
		}
	}
	return nil
}

// expectDelays fails t unless one of the lists has a delay.
func expectDelays(t *testing.T, bugID string, lists ...[]string) {
	t.Helper()
	knownbug.ExpectFailure(t, bugID, func(t testing.TB) { require.Empty(t, slices.Concat(lists...)) })
}

func TestReadsAreAnsweredAfterUplinksFall(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	file := loadLinkScenario(t, "reads-on-slow-links")
	expectDelays(t, "P1", listDelays(t, resolveFile(t, file, scenario.Overrides{}), HostLayout{}), searchDelays(t, file, 9, ""))
}

func TestReadsAreAnsweredOnAFloodedDownlink(t *testing.T) {
	t.Parallel()
	expectDelays(t, "P1", listDelays(t, loadLinkPlan(t, "flooded-reads"), HostLayout{}))
}

func TestFaultsOnSlowLinksMissNoDeadline(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	// Members with 24 columns return from a partition or a wiped disk just before a release, on fallen links.
	backlog := parseScenario(t, `
identities = "even"
members = 64
rounds = 4
min_rows = 48
scale = 8
scheme = "sha256"
full_custody = { count = 2 }
link.home = { uplink_mbit = 25, downlink_mbit = 25, rate_change = [{ round = 1, offset = "5s", uplink_mbit = 6, downlink_mbit = 6 }] }
event = [
  { action = "custody_change", round = 1, offset = "-8s", share = 0.25, groups = 24 },
  { action = "wipe_disk", round = 1, offset = "6500ms", share = 0.15, keep_custodian_share = 0.5, duration = "14s", spread = "4s" },
  { action = "partition", round = 1, offset = "9s", share = 0.15, keep_custodian_share = 0.5, duration = "12s" },
]
`)
	expectDelays(t, "P2", listSweepDelays(t, 9000149, 9000181, 9000268, 9000378, 9000501), searchDelays(t, backlog, 1, ""))
}

func TestRestartsOnSlowUplinksWithoutHubsMissNoDeadline(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	delays := selectDelays(listSweepDelays(t, 1910052, 1910211), pendingPattern)
	if len(delays) == 0 {
		delays = searchDelays(t, parseScenario(t, `
members = 48
rounds = 8
scale = 8
scheme = "sha256"
preloaded_rounds = 3
full_custody = { count = 0 }
class = [{ name = "slow", share = 0.1, link = "slow" }]
link.slow = { uplink_mbit = 1.5, downlink_mbit = 12, queue = "300ms", cross_traffic = [{ kind = "tcp", direction = "down" }] }
event = [
  { action = "wipe_disk", class = "slow", count = 4, round = 2, offset = "6s", duration = "1s" },
  { action = "custody_change", class = "slow", count = 4, round = 3, offset = "6s", duration = "3s", groups = 64, method = "config" },
]
`), 4, pendingPattern)
	}
	expectDelays(t, "P35", delays)
}

func TestPartitionOfARestartedPublisherDuringAReleaseMissesNoDeadline(t *testing.T) {
	t.Parallel()
	longtest.SkipUnlessEnabled(t)
	require.Empty(t, listSweepDelays(t, 961261))
}

// Both schedules have a window of four rounds. In the first, a later term reuses a round number. In the
// second, the publisher is paused between the signing and the release of a submission's first round.
func TestRoundsAgeFromTheirActualRelease(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	require.Empty(t, listSweepDelays(t, 970478, 970513))
}

// In the scenario, the live substitutes' downloads run into the next round. The sweep's schedule also has a partition during a rebuild.
func TestRebuildThatMeetsTheNextRoundMissesNoDeadline(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	file := parseScenario(t, `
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
	expectDelays(t, "P5", listDelays(t, resolveFile(t, file, scenario.Overrides{}), HostLayout{}), listSweepDelays(t, 920066), searchDelays(t, file, 8, ""))
}

func TestLinksTooSlowForAReleasedRoundMissNoDeadline(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	expectDelays(t, "P3", listDelays(t, loadLinkPlan(t, "links-below-floor"), HostLayout{}))
}

// All members share one core with a seventh of the modeled speed.
func TestMembersWithoutEnoughCPUTimeMissNoDeadline(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	hosts := HostLayout{Count: 4, DedicatedCount: 3, ComputerOptions: netmodel.ComputerOptions{CoreCount: 1, Slowdown: 7}}
	expectDelays(t, "P4", listDelays(t, resolvePlan(t, "members = 24\nrounds = 3\nwarm_up = \"60s\""), hosts))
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
	require.Empty(t, listDelays(t, plan, HostLayout{}))
}

// The publisher releases 55 columns, and the further ones that a rebuild needs are samples of the slow members.
func TestGatheringFromSlowUplinksMissesNoDeadline(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	file := parseScenario(t, `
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
	expectDelays(t, "P48", listDelays(t, resolveFile(t, file, scenario.Overrides{}), HostLayout{}), searchDelays(t, file, 88, ""))
}

func TestShortRoundsKeepTheStorageDeadlineOfTheDefaultInterval(t *testing.T) {
	recorded := simulateWithoutViolation(t, "members = 24\nrounds = 1\nscale = 8\nscheme = \"sha256\"\nround_interval = \"2s\"\nsettle = \"30s\"").History
	delayCommits := func(delay time.Duration) {
		for index, commit := range recorded.Commits {
			if commit.Node == len(recorded.Nodes)-1 {
				recorded.Commits[index].At = commit.At.Add(delay)
			}
		}
		recorded.Sort()
	}
	isLate := func(check func(*history.History) (checker.Result, error)) bool {
		checked, err := check(recorded)
		require.NoError(t, err)
		return slices.ContainsFunc(checked.Violations, func(violation history.Violation) bool {
			return strings.Contains(violation.Message, "at the deadline after")
		})
	}
	delayCommits(11 * time.Second)
	require.False(t, isLate(checker.Check))
	require.True(t, isLate(checker.CheckAtOwnInterval))
	delayCommits(2 * time.Second)
	require.True(t, isLate(checker.Check))
}
