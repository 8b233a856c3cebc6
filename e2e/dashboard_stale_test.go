package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// changingReply is a reply of startProxy that a test can replace. It fails while its value is nil.
type changingReply struct {
	mutex sync.Mutex
	value any
}

func (r *changingReply) setValue(value any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.value = value
}

func (r *changingReply) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.value == nil {
		http.Error(writer, `{"error": "internal", "message": "injected failure"}`, http.StatusInternalServerError)
		return
	}
	_ = json.NewEncoder(writer).Encode(r.value)
}

func TestDashboardShowsNothingStaleAsCurrent(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const roundCount = 8
	network := devnettest.Create(t, 1, 1)
	network.StartAll()
	member := network.Nodes[2]
	status := waitForStatus(t, member)
	status.OldestRound, status.LatestRound, status.PeerCount, status.UptimeSeconds = 1, roundCount, 2, 3600
	var report coverage.Report
	require.NoError(t, member.GetClient().GetJSON(t.Context(), "/v1/coverage", &report))
	report.Sealing = coverage.Sealing{State: coverage.QuorumSafe}
	nodeReply, coverageReply, metricsReply := &changingReply{value: status}, &changingReply{value: report}, &changingReply{value: ""}
	replies := map[string]any{"/v1/node": nodeReply, "/v1/coverage": coverageReply, "/metrics": metricsReply}
	var roundReplies [roundCount + 1]changingReply
	// setVerdicts changes the oldest round first, so that no poll sees a new round with an old ancestor.
	setVerdicts := func(first round.Number, verdict api.Round) {
		for verdict.Round = first; verdict.Round <= roundCount; verdict.Round++ {
			roundReplies[verdict.Round].setValue(verdict)
		}
	}
	for number := range roundReplies {
		replies[fmt.Sprint("/v1/rounds/", number)] = &roundReplies[number]
	}
	releasedAt := api.Timestamp(time.Unix(1000, 0))
	accepted := api.Round{Status: node.VerdictAccepted, HeaderHash: round.Hash{1}, ReleasedAt: releasedAt, AcceptedAt: releasedAt}
	setVerdicts(1, accepted)
	page := openBrowser(t, startProxy(t, member, replies))
	page.waitForText("#latency-summary", "8 accepted")
	page.waitForText("#margin-sealing.unknown + #sealing-caption", "or more members")

	accepted.HeaderHash, accepted.IsCatchUp = round.Hash{2}, true
	setVerdicts(4, accepted)
	page.waitForText("#latency-summary", "; 5 catch-up")
	setVerdicts(1, api.Round{Status: node.VerdictPending, SampledAt: releasedAt})
	page.waitUntil(`document.getElementById("latency-summary").textContent === "8 pending"`)

	for selector, reply := range map[string]*changingReply{".coverage": coverageReply, ".traffic": metricsReply, ".timeline": &roundReplies[roundCount]} {
		require.Equal(t, true, page.evaluateExpression(`document.querySelector(".stale") === null`))
		value := reply.value
		reply.setValue(nil)
		page.waitUntil(fmt.Sprintf(`document.querySelector("%s.stale") !== null`, selector))
		reply.setValue(value)
		page.waitUntil(`document.querySelector(".stale") === null`)
	}

	page.evaluateExpression(`openRoundView(1)`)
	page.waitForText("#round-verdict", "is pending")
	nodeReply.setValue(nil)
	page.waitForText("#round-verdict", "does not answer")
	page.waitUntil(`document.querySelector("#version.stale") !== null`)
	nodeReply.setValue(status)
	page.waitForText("#round-verdict", "is pending")
	require.Empty(t, page.errors)
}

func TestDashboardShowsNoUnfoundedMarginAndAwaitsNoCertificate(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := devnettest.Create(t, 1, 1)
	network.StartAll()
	member := network.Nodes[2]
	status := waitForStatus(t, member)
	status.LatestRound, status.PeerCount, status.UptimeSeconds = 1, 2, 2
	var report coverage.Report
	require.NoError(t, member.GetClient().GetJSON(t.Context(), "/v1/coverage", &report))
	report.Members, report.Failures = coverage.Counts{Advertised: 12, Live: 4}, []coverage.Failure{}
	report.Quorum.State, report.Quorum.Margin, report.Sealing = coverage.QuorumSafe, 5, coverage.Sealing{State: coverage.QuorumSafe, Margin: 3}
	nodeReply, coverageReply := &changingReply{value: status}, &changingReply{value: report}
	page := openBrowser(t, startProxy(t, member, map[string]any{
		"/v1/node": nodeReply, "/v1/coverage": coverageReply,
		"/v1/rounds/1": api.Round{Round: 1, Status: node.VerdictPending},
	}))
	page.waitForText("#quorum-caption", "not known yet")
	status.UptimeSeconds = 3600
	nodeReply.setValue(status)
	page.waitForText("#margin-voters", "5")
	report.Quorum.State, report.Quorum.Margin = coverage.QuorumLost, -1
	coverageReply.setValue(report)
	page.waitForText("#sealing-caption", "Too few voters")

	page.waitForText("#latency-summary", "1 pending")
	page.evaluateExpression(`const fetchOther = fetch;
		window.fetch = (path, options) => path.endsWith("/certificate") ? new Promise(() => {}) : fetchOther(path, options);
		openRoundView(1)`)
	page.waitForText("#round-details", "CertificateLoading.")
	require.Empty(t, page.errors)
}
