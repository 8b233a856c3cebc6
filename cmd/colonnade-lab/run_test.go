package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/report"
	"github.com/cobalt-relay/colonnade/internal/lab/runner"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// commandVariable makes the test binary act as colonnade-lab, for its workers too.
const commandVariable = "COLONNADE_LAB_TEST_COMMAND"

func TestMain(m *testing.M) {
	if os.Getenv(commandVariable) != "" {
		main()
	}
	m.Run()
}

func newLabCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), commandVariable+"=1")
	return command
}

// networkSlots leaves half of the cores to the tests of other packages. One network uses about one core.
var networkSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

func startProcessTest(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a network of real processes")
	}
	t.Parallel()
	networkSlots <- struct{}{}
	t.Cleanup(func() { <-networkSlots })
}

// countDeparturesBeforeAcceptance counts, for each round that a pause of its publisher interrupted,
// the members that left over an interval after its release but within an interval of its first acceptance.
// The report counts them as not accepting, although the round was available to them for less than an interval.
func countDeparturesBeforeAcceptance(recorded *history.History) (count int) {
	for _, release := range recorded.Releases {
		var times []history.Time
		acceptingNodes := map[int]bool{}
		for _, acceptance := range recorded.Acceptances {
			if acceptance.HeaderHash == release.HeaderHash {
				times, acceptingNodes[acceptance.Node] = append(times, acceptance.At), true
			}
		}
		if len(times) == 0 || release.Round <= recorded.Run.PreloadedRounds || release.IsInterrupted {
			continue
		}
		firstAcceptedAt := slices.Min(times)
		if !slices.ContainsFunc(recorded.Faults, func(fault history.Fault) bool {
			return fault.Action == scenario.ActionPause && fault.Node == release.Node && release.At < fault.At && fault.At < firstAcceptedAt
		}) {
			continue
		}
		for _, fault := range recorded.Faults {
			// A member can still accept during its shutdown.
			isDeparture := fault.Cause == scenario.EventLeave && fault.Action == scenario.ActionStop && !acceptingNodes[fault.Node]
			if isDeparture && release.At.Add(recorded.Run.Interval) < fault.At && fault.At < firstAcceptedAt.Add(recorded.Run.Interval) {
				count++
			}
		}
	}
	return count
}

// runToReport runs a command that reports, and requires that it finds no
// violation. After a failure the history stays in the temporary directory.
func runToReport(t *testing.T, arguments ...string) (*report.Report, *history.History) {
	directory, err := os.MkdirTemp("", "colonnade-lab-test-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the history is in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	reportPath, historyPath := filepath.Join(directory, "report.json"), filepath.Join(directory, "history.jsonl.gz")
	output, err := newLabCommand(t, append(arguments, "--report", reportPath, "--history", historyPath)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	encoded, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	result := &report.Report{}
	require.NoError(t, json.Unmarshal(encoded, result))
	recorded, err := history.Load(historyPath)
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.Equal(t, countDeparturesBeforeAcceptance(recorded), result.NotAcceptedCount, "%s", output)
	require.Zero(t, result.HonestBanCount)
	require.Equal(t, map[string]int{history.OutcomeOK: len(recorded.Recoveries)}, result.Recoveries.Outcomes)
	return result, recorded
}

// runScenario runs a short scenario and requires that every planned fault was applied.
func runScenario(t *testing.T, name string) (*report.Report, *history.History) {
	startProcessTest(t)
	path := filepath.Join("..", "..", "scenarios", "ci", name+".toml")
	result, recorded := runToReport(t, "run", path, "--launch-rate=0")
	file, err := scenario.Load(path)
	require.NoError(t, err)
	plan, err := file.Resolve(scenario.Overrides{})
	require.NoError(t, err)
	var expected, applied []string
	for _, fault := range plan.Faults {
		for _, node := range fault.Nodes {
			expected = append(expected, fmt.Sprint(fault.Action, " ", node))
		}
	}
	for _, fault := range recorded.Faults {
		applied = append(applied, fmt.Sprint(fault.Action, " ", fault.Node)+fault.Error)
	}
	require.ElementsMatch(t, expected, applied)
	require.Len(t, result.Rounds, len(plan.Rounds))
	require.Positive(t, result.ColdStartSeconds)
	return result, recorded
}

func TestWithholding(t *testing.T) {
	result, recorded := runScenario(t, "withholding")
	disclosedCounts := map[uint64]int{}
	for _, disclosure := range recorded.Disclosures {
		disclosedCounts[disclosure.Round]++
	}
	require.Equal(t, map[uint64]int{2: 63, 3: 64}, disclosedCounts)
	require.Equal(t, result.MemberCount, result.Rounds[1].NotAcceptedCount)
	fetchable := map[int]bool{}
	for _, read := range recorded.Reads {
		if read.Round == 3 && read.Outcome == history.OutcomeOK && recorded.Nodes[read.Node].Role == scenario.RoleMember {
			fetchable[read.Column] = true
		}
	}
	require.Len(t, fetchable, 128)
}

func TestCrashes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	result, _ := runScenario(t, "crashes")
	require.Positive(t, result.Backfills.Count)
}

func TestDiskAndClockFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	result, recorded := runScenario(t, "disks")
	require.Positive(t, result.Reads.Outcomes["backfilling"])
	require.True(t, slices.ContainsFunc(recorded.Verdicts, func(verdict history.Verdict) bool { return verdict.AcceptedAt.Sub(verdict.At) > 700*time.Hour }))
}

func TestCustodyChanges(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	_, recorded := runScenario(t, "custody")
	lastCounts := map[int]int{}
	for _, status := range recorded.Statuses {
		lastCounts[status.Node] = len(status.AdvertisedColumns)
	}
	for _, fault := range recorded.Faults {
		require.GreaterOrEqual(t, lastCounts[fault.Node], max(fault.GroupCount, recorded.Nodes[fault.Node].GroupCount), "%+v", fault)
	}
}

func TestCustomerAcrossAPausedLeader(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	startProcessTest(t)
	_, recorded := runToReport(t, "run", filepath.Join("..", "..", "scenarios", "ci", "customer.toml"), "--launch-rate=0")
	last := recorded.Listings[len(recorded.Listings)-1]
	require.False(t, last.IsFollower)
	require.Greater(t, len(last.Entries), 10)
}

func TestMisbehavior(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	result, recorded := runScenario(t, "misbehavior")
	require.Positive(t, result.HostileBanCount)
	require.Len(t, recorded.Releases, len(result.Rounds)+1)
}

// waitForLine reads the progress of a command that it starts until a line contains text.
func waitForLine(t *testing.T, command *exec.Cmd, text string) {
	progress, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var lines []string
	for scanner := bufio.NewScanner(progress); scanner.Scan(); {
		lines = append(lines, scanner.Text())
		if strings.Contains(scanner.Text(), text) {
			return
		}
	}
	require.Failf(t, "command ended", "no line has %q in %q", text, lines)
}

// testCluster runs the three hosts of one scenario.
type testCluster struct {
	t         *testing.T
	directory string
	arguments []string
	results   chan error
}

func newTestCluster(t *testing.T, scenarioText string) *testCluster {
	startProcessTest(t)
	directory := t.TempDir()
	path := filepath.Join(directory, "hosts.toml")
	require.NoError(t, os.WriteFile(path, []byte(`
members = 24
rounds = 5
preloaded_rounds = 2
scheme = "sha256"
rows = 1
round_interval = "4s"
warm_up = "4s"
settle = "16s"
`+scenarioText), 0o600))
	hosts := fmt.Sprintf("%v,%v,%v", runner.NewLoopbackHost(), runner.NewLoopbackHost(), runner.NewLoopbackHost())
	start := strconv.FormatInt(time.Now().Unix()+3, 10)
	return &testCluster{t, directory, []string{"host", path, "--hosts", hosts, "--start", start, "--startup", "10s", "--linger", "10s"}, make(chan error, 3)}
}

func (c *testCluster) newHost(index string) *exec.Cmd {
	return newLabCommand(c.t, slices.Concat(c.arguments, []string{"--index", index, "--dir", filepath.Join(c.directory, "host-"+index)})...)
}

func (c *testCluster) startHosts(indexes ...string) {
	for _, index := range indexes {
		go func() {
			output, err := c.newHost(index).CombinedOutput()
			if err != nil {
				err = fmt.Errorf("host %s: %w: %s", index, err, output)
			}
			c.results <- err
		}()
	}
}

func (c *testCluster) waitAndMerge() (*report.Report, *history.History) {
	for range cap(c.results) {
		require.NoError(c.t, <-c.results)
	}
	return runToReport(c.t, "merge", c.directory)
}

func TestStandbyOnAnotherHostTakesOverAtAnAcknowledgement(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := newTestCluster(t, `
publisher = { standbys = 1 }
event = [
  { action = "join", round = 1, offset = "1s", class = "standby", count = 1 },
  { action = "kill", round = 2, trigger = "acknowledgement", trigger_timeout = "8s", class = "publisher" },
]`)
	cluster.startHosts("0", "1", "2")
	result, recorded := cluster.waitAndMerge()
	require.Equal(t, scenario.SignalAcknowledgement, recorded.Faults[1].Trigger)
	require.Len(t, result.Rounds, 5)
	fetchedPublishers := map[int]bool{}
	for _, recovery := range recorded.Recoveries {
		for _, release := range recorded.ListReferenceRounds(recovery.Reference) {
			fetchedPublishers[release.Node] = true
		}
	}
	require.Equal(t, map[int]bool{0: true, 1: true}, fetchedPublishers)
}

func TestDiscoveryCompletesAcrossHosts(t *testing.T) {
	cluster := newTestCluster(t, "")
	cluster.arguments = append(cluster.arguments, "--startup", "2m")
	for _, index := range []string{"0", "1", "2"} {
		host := cluster.newHost(index)
		if index == "2" {
			waitForLine(t, host, "all nodes know each other")
		} else {
			require.NoError(t, host.Start())
		}
		defer func() {
			require.NoError(t, host.Process.Signal(os.Interrupt))
			require.Error(t, host.Wait())
		}()
	}
}

func TestHostsRunResumeAndMerge(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := newTestCluster(t, "")
	cluster.startHosts("0", "1")
	interrupted := cluster.newHost("2")
	waitForLine(t, interrupted, "round 3:")
	require.NoError(t, interrupted.Process.Kill())
	require.Error(t, interrupted.Wait())
	// Its nodes can start again only if the earlier ones died with it and freed their ports and locks.
	cluster.startHosts("2")
	result, recorded := cluster.waitAndMerge()
	require.Len(t, result.Hosts, 3)
	// On a slow machine, discovery outlasts --startup.
	isReady := slices.ContainsFunc(recorded.Hosts, func(host history.Host) bool { return host.ReadyAt != 0 })
	require.Equal(t, isReady, result.ColdStartSeconds > 0)
	require.Len(t, recorded.Faults, 2*len(recorded.Nodes)/3, "each node of host 2 loses power and starts")
	require.Equal(t, result.MemberCount, result.Rounds[4].AcceptSeconds.Count)
}

func TestBadInputFailsBeforeAnythingRuns(t *testing.T) {
	invalidPath := filepath.Join(t.TempDir(), "invalid.toml")
	require.NoError(t, os.WriteFile(invalidPath, []byte("\nrows = 0\n"), 0o600))
	const reference = "../../scenarios/reference.toml"
	for _, test := range []struct {
		arguments []string
		exitCode  int
		message   string
	}{
		{[]string{"run", invalidPath}, 1, "invalid.toml:2: rows is 0"},
		{[]string{"run", reference, "--scheme", "md5"}, 2, `scheme is "md5"`},
		{[]string{"run", reference, "--log-level", "loud"}, 2, `log_level is "loud"`},
		{[]string{"host", reference}, 2, "are required"},
		{[]string{"merge", t.TempDir()}, 1, "no share"},
		{[]string{"merge", invalidPath, "--partition", "1/2"}, 2, "expected HOSTS/START/END"},
	} {
		command := newLabCommand(t, test.arguments...)
		output, _ := command.CombinedOutput()
		require.Equal(t, test.exitCode, command.ProcessState.ExitCode(), "%s", output)
		require.Contains(t, string(output), test.message)
	}
}
