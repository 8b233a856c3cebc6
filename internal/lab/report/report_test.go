package report

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

const releasedAt = history.Time(1e9)

// newTestHistory returns a publisher, memberCount members and one honest release.
func newTestHistory(memberCount int) *history.History {
	h := &history.History{
		Run:      history.Run{Interval: 12 * time.Second, RowCount: 1, Scale: 1},
		Nodes:    []history.Node{{Role: scenario.RolePublisher}},
		Releases: []history.Release{{At: releasedAt, Round: 1, Behavior: scenario.ReleaseHonest}},
	}
	for index := range memberCount {
		h.Nodes = append(h.Nodes, history.Node{Index: index + 1, Role: scenario.RoleMember, Behavior: scenario.BehaviorHonest, GroupCount: 8})
	}
	return h
}

func addAcceptance(h *history.History, node int, wait time.Duration) {
	h.Acceptances = append(h.Acceptances, history.Acceptance{At: releasedAt.Add(wait), Node: node, Round: 1})
}

func addFault(h *history.History, node int, action scenario.Action, offset time.Duration) {
	h.Faults = append(h.Faults, history.Fault{At: releasedAt.Add(offset), End: releasedAt.Add(offset), Node: node, Action: action, Cause: scenario.EventKill})
}

func TestPercentilesUseTheNearestRank(t *testing.T) {
	h := newTestHistory(200)
	for node := range 201 {
		addAcceptance(h, node, time.Duration(node)*time.Second/4)
	}
	result := Build(h, nil)
	require.Equal(t, Distribution{Count: 200, P50: 25, P90: 45, P99: 49.5, Max: 50}, result.AcceptSeconds)
	require.Equal(t, Seconds(49.5), result.WorstRoundP99Seconds)
	require.InDelta(t, 47.0/200, result.WithinIntervalShare, 1e-9)
}

func TestAcknowledgementCountsFromTheRelease(t *testing.T) {
	h := newTestHistory(1)
	for _, request := range []history.Request{
		{At: releasedAt.Add(-time.Second / 2), End: releasedAt.Add(time.Second), Outcome: history.OutcomeOK},
		{At: releasedAt.Add(-time.Second / 2), End: releasedAt.Add(time.Minute), Outcome: history.OutcomeTimeout},
		{At: releasedAt.Add(time.Minute), End: releasedAt.Add(time.Minute), Outcome: history.OutcomeOK},
	} {
		h.Submissions = append(h.Submissions, history.Submission{Request: request, Reference: round.Reference{Round: h.Releases[0].GetID()}})
	}
	require.Equal(t, Distribution{Count: 1, P50: 1, P90: 1, P99: 1, Max: 1}, Build(h, nil).Publishing.AcknowledgementSeconds)
}

func TestGoodputCountsTimelyRowsAgainstFullRounds(t *testing.T) {
	h := newTestHistory(2)
	h.Run.RowCount, h.Releases[0].RowCount, h.Releases[0].Term.Nonce = 48, 24, 1
	addAcceptance(h, 1, time.Second)
	addAcceptance(h, 2, time.Minute)
	require.InDelta(t, 0.25, Build(h, nil).Goodput, 1e-9)
}

func TestSummaryNamesSkippedEvents(t *testing.T) {
	h := newTestHistory(1)
	h.SkippedEvents = []scenario.SkippedEvent{{Index: 3, Action: scenario.EventOldDisk, Seconds: 41, Reason: "no node is left"}}
	var summary strings.Builder
	require.NoError(t, Build(h, nil).WriteSummary(&summary))
	require.Regexp(t, `event\[3\] +old_disk at 41.0 s: no node is left`, summary.String())
}

func TestSummaryNamesSkippedRules(t *testing.T) {
	result := Build(newTestHistory(1), nil)
	result.SkippedRules = []history.SkippedRule{{Rule: "deadline", Reason: "a host failed", Rounds: []uint64{2, 3}}}
	var summary strings.Builder
	require.NoError(t, result.WriteSummary(&summary))
	require.Regexp(t, `deadline +rounds \[2 3\]: a host failed`, summary.String())
}

func TestAMemberThatNeverAcceptsCountsAsInfinite(t *testing.T) {
	h := newTestHistory(2)
	addAcceptance(h, 1, time.Second)
	encoded, err := json.Marshal(Build(h, nil))
	require.NoError(t, err)
	var decoded struct {
		AcceptSeconds    struct{ P50, P99 float64 } `json:"accept_seconds"`
		NotAcceptedCount int                        `json:"not_accepted_count"`
		Violations       []any                      `json:"violations"`
	}
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, []float64{1, math.MaxFloat64}, []float64{decoded.AcceptSeconds.P50, decoded.AcceptSeconds.P99})
	require.Equal(t, 1, decoded.NotAcceptedCount)
	require.NotNil(t, decoded.Violations)
}

func TestOnlyLiveHonestMembersCount(t *testing.T) {
	for name, test := range map[string]struct {
		change        func(*history.History)
		expectedCount int
	}{
		"killed after accepting":  {func(h *history.History) { addFault(h, 1, scenario.ActionKill, 3*time.Second) }, 1},
		"killed before accepting": {func(h *history.History) { addFault(h, 1, scenario.ActionKill, time.Second) }, 0},
		"slow disk":               {func(h *history.History) { addFault(h, 1, scenario.ActionSlowDisk, 0) }, 1},
		"hostile":                 {func(h *history.History) { h.Nodes[1].Behavior = scenario.BehaviorFlood }, 0},
		"not joined":              {func(h *history.History) { h.Nodes[1].IsAbsent = true }, 0},
		"63 columns": {func(h *history.History) {
			h.Releases[0].Behavior, h.Releases[0].Columns = scenario.ReleaseWithhold, make([]int, round.DataColumnCount-1)
		}, 0},
		"restarted before the release": {func(h *history.History) {
			addFault(h, 1, scenario.ActionKill, -3*time.Second)
			addFault(h, 1, scenario.ActionPowerLoss, -2*time.Second)
			addFault(h, 1, scenario.ActionStart, -time.Second)
		}, 1},
	} {
		h := newTestHistory(1)
		addAcceptance(h, 1, 2*time.Second)
		test.change(h)
		require.Equal(t, test.expectedCount, Build(h, nil).AcceptSeconds.Count, name)
	}
}

func TestTrafficAndLoad(t *testing.T) {
	h := newTestHistory(2)
	addFault(h, 2, scenario.ActionKill, 0)
	const usefulBytes = 16 * round.CellBytes
	h.Traffic = []history.Traffic{
		{Node: 0, SentBytes: 2 * round.ColumnCount * round.CellBytes},
		{Node: 1, ReceivedBytes: usefulBytes * 3 / 2, ReceivedByType: map[string]int64{"Chunk": usefulBytes}, CPUSeconds: 0.25},
		{Node: 2, ReceivedBytes: 1},
	}
	h.HostLoads = []history.HostLoad{{Host: 0, Round: 1, Peak: 0.5}, {Host: 1, Round: 1, Peak: 0.9}}
	result := Build(h, nil)
	require.Equal(t, []float64{1.5, 2, 0.25, 0.9}, []float64{result.ReceivedPerUsefulByte, result.PublisherCopyCount, result.MemberCPUSeconds, result.HostCPUPeak})
	require.Equal(t, map[string]float64{"Chunk": usefulBytes, "other": usefulBytes / 2}, result.BytesByType)
	require.Contains(t, result.Caveats[0], "host CPU peaked at 90%")
}

func TestSummaryAndPageShowViolations(t *testing.T) {
	h := newTestHistory(2)
	addAcceptance(h, 1, time.Second)
	result := Build(h, []history.Violation{{Promise: 2, Node: "member-1", Round: 1, Message: "<wrong> bytes"}})
	var summary strings.Builder
	require.NoError(t, result.WriteSummary(&summary))
	require.Contains(t, summary.String(), "promise 2, member-1, round 1: <wrong> bytes")
	require.Contains(t, summary.String(), "p50 1.000 s, p99 never")

	path := filepath.Join(t.TempDir(), "report.html")
	require.NoError(t, result.SavePage(path))
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(page), "&lt;wrong&gt; bytes")
	require.NotRegexp(t, `NaN|Inf|ZgotmplZ|https?://|<script`, string(page))
}
