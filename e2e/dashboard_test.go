package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// startProxy returns the URL of a node's API with a fixed reply or an http.Handler for some paths.
func startProxy(t *testing.T, described devnet.Node, replies map[string]any) string {
	target, err := url.Parse(described.APIURL)
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(target))
	for path, reply := range replies {
		if handler, isHandler := reply.(http.Handler); isHandler {
			mux.Handle(path, handler)
			continue
		}
		mux.HandleFunc(path, func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(reply) })
	}
	proxy := httptest.NewServer(mux)
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func formatColumns(columns []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(columns), "[]"), " ", ", ")
}

func TestDashboardStatesTheHealthOfNodeAndNetwork(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const observerIndex = 2
	network := devnettest.Create(t, 1, 4)
	observer := network.Nodes[observerIndex]
	_, stopObserver := network.StartNode(network.GetOptions(observerIndex))
	page := openBrowser(t, observer.APIURL)
	page.waitForText("#health", "This node is not working.")
	page.waitForText("#problems .critical", "not connected to any peer")
	page.waitForText("#margin-caption", "unknown")

	stops := map[int]func(){}
	for _, index := range []int{0, 1, 3, 4, 5} {
		_, stops[index] = network.StartNode(network.GetOptions(index))
	}
	page.waitForText("#health", "This node is healthy.")
	page.waitForText("#tile-custody", formatColumns(waitForStatus(t, observer).AdvertisedColumns))
	page.waitForText("#margin-voters", "2")
	page.waitUntil(`document.querySelector(".warning, .bad, .critical, .empty[data-index], .stale") === null`)
	detail := page.getText("#column-detail")
	require.Contains(t, detail, "0 failed")

	stops[4]()
	stops[5]()
	page.waitForText("#problems", "3 of the acting committee's 5 voters are up and reachable")
	page.waitForText("#problems", "2 of the 5 members")
	page.waitForText("#health", "something needs attention")
	page.waitForText("#margin-voters.warning", "0")
	stops[0]()
	page.waitForText("#problems", "No new round")
	page.waitUntil(`/ [1-9] failed/.test(document.getElementById("column-detail").textContent)`)

	stopObserver()
	page.waitForText("#health", "This node does not answer.")
	require.Empty(t, page.errors)
}

func TestDashboardOpensRoundsByKeyboardAndTouch(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 2, 1)
	stops := network.StartAll()
	publisher, member := network.Nodes[0], network.Nodes[3]
	_, publication := network.Publish(1000)
	verdict := devnettest.WaitForAcceptance(t, member, publication.Round)
	stops[3]()
	missedRound := waitForStatus(t, publisher).LatestRound + 1
	devnettest.WaitForAcceptance(t, publisher, missedRound+2)
	network.StartNode(network.GetOptions(3))
	for number := range missedRound + 2 {
		devnettest.WaitForAcceptance(t, member, number+1)
	}
	// A fixed newest round keeps the bars in place.
	status := waitForStatus(t, member)
	status.LatestRound = missedRound + 2
	page := openBrowser(t, startProxy(t, member, map[string]any{"/v1/node": status}))
	getBar := func(number uint64) string { return fmt.Sprintf(`#rounds [data-round="%d"]`, number) }
	page.waitUntil(fmt.Sprintf(`document.querySelector(%q).className === "catch-up"`, getBar(missedRound)))

	page.pressKeys("Tab")
	for range status.LatestRound - publication.Round {
		page.pressKeys("ArrowLeft")
	}
	page.pressKeys("Enter")
	page.waitForText("#round-verdict", "was accepted")
	page.waitForText("#round-details", "of 3 voters signed that they store 128 columns")
	require.Contains(t, page.getText("#round-details"), "Columns sampled"+formatColumns(verdict.SampledColumns))
	require.Contains(t, page.getText("#round-details"), verdict.HeaderHash.String())
	page.pressKeys("Escape")
	page.waitUntil(fmt.Sprintf(`document.activeElement.matches(%q)`, getBar(publication.Round)))
	devnettest.WaitUntil(t, "the heat map has the focus", func() bool {
		page.pressKeys("Tab")
		return page.evaluateExpression(`document.activeElement.parentElement.id`) == "heat-map"
	})
	page.pressKeys("Home", "ArrowDown", "ArrowRight")
	require.Regexp(t, `^Column 17\b`, page.getText("#column-detail"))

	page.emulatePhone()
	page.waitUntil(fmt.Sprintf(`document.querySelector(%q).offsetWidth >= 24 && document.documentElement.scrollWidth <= 390`, getBar(missedRound)))
	page.tapElement(`[data-index="99"]`)
	page.waitForText("#column-detail", "Column 99")
	page.tapElement(getBar(missedRound))
	page.waitForText("#round-verdict", "catch-up")
	page.tapElement("#next-round")
	page.waitForText("#round-title", fmt.Sprint("Round ", missedRound+1))
	require.Empty(t, page.errors)
}

func TestDashboardWithFixedReplies(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const markup = `<b id="injected">&amp;</b>`
	network := devnettest.Create(t, 1, 1)
	network.StartAll()
	member := network.Nodes[2]
	var status map[string]any
	require.NoError(t, member.GetClient().GetJSON(t.Context(), "/v1/node", &status))
	status["latest_round"], status["version"], status["problems"] = 4, markup, []health.Problem{{Message: markup, Remedy: markup}}
	status["measured_downlink_mbit"], status["measured_uplink_mbit"] = 94.2, 18
	var report coverage.Report
	require.NoError(t, member.GetClient().GetJSON(t.Context(), "/v1/coverage", &report))
	report.Failures, report.Versions = []coverage.Failure{{Reason: coverage.OutcomeSilent, Addresses: []string{markup}}}, map[string]int{markup: 1}
	report.Quorum.State = coverage.QuorumLost
	for index := range report.Columns {
		report.Columns[index].Advertised = 1
	}
	status["publisher"] = node.PublisherStatus{State: "standby", QueuedCount: 2, OldestQueuedSeconds: 120, LastAcknowledgedRound: 3, LastAcknowledgedAt: time.Now()}
	replies := map[string]any{"/v1/node": status, "/v1/coverage": report, "/v1/rounds/4": api.Round{Round: 4, Status: node.VerdictUnavailable}}
	for number, latency := range map[uint64]time.Duration{1: 5 * time.Minute, 2: 4 * time.Minute, 3: 100 * time.Millisecond} {
		releasedAt := time.Unix(1000, 0)
		replies[fmt.Sprint("/v1/rounds/", number)] = api.Round{
			Round: number, Status: node.VerdictAccepted, IsCatchUp: number < 3, ReleasedAt: api.Timestamp(releasedAt), AcceptedAt: api.Timestamp(releasedAt.Add(latency)),
		}
	}
	page := openBrowser(t, startProxy(t, member, replies))

	page.waitForText("#latency-summary", "1 accepted, median 100 ms, slowest 100 ms; 2 catch-up; 1 unavailable")
	page.waitForText("#tile-link", "94.2\u00a0Mbit/sdown; 18\u00a0Mbit/s up")
	require.Equal(t, markup+markup, page.getText("#problems"))
	for _, selector := range []string{"#failures", "#margin-details", "#version"} {
		page.waitForText(selector, markup)
	}
	require.Equal(t, true, page.evaluateExpression(`document.getElementById("injected") === null`))

	page.waitForText("#tile-state", "Standby")
	page.waitForText("#tile-acknowledged", "Round 3")
	page.waitForText("#tile-queue", "2 waiting, the oldest for 2 min")
	page.waitForText("#margin-voters", "None")
	require.Equal(t, true, page.evaluateExpression(`[...document.querySelectorAll(".figure strong")].every((e) => e.scrollWidth <= e.clientWidth + 1)`))
	require.Equal(t, true, page.evaluateExpression(`document.querySelectorAll("#heat-map .thin").length === 128`))

	status = maps.Clone(status)
	status["health"], status["problems"] = health.StateFailing, []health.Problem{health.DataLost.NewProblem("Round 1.")}
	page.openTab(startProxy(t, member, map[string]any{"/v1/node": status}))
	page.waitForText("#health-statement", "Published data cannot be recovered.")

	// A browser has six connections to one host.
	for range 8 {
		page.openTab(member.APIURL)
		page.waitForText("#latency-summary", "median")
	}
	require.Empty(t, page.errors)
}

func TestDashboardShowsTheMonthsTrafficAndTheBudgets(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 2, 1)
	options := network.GetOptions(3)
	options.Config.TrafficBudget, options.Config.DiskBudget, options.Config.TrafficResetDay = "1 kB", "1.5TB", 15
	network.StartNode(options)
	network.StartNode(network.GetOptions(1))
	page := openBrowser(t, network.Nodes[3].APIURL)
	page.waitForText("#tile-month", "\u00a015; budget 1\u00a0kB")
	page.waitUntil(`parseFloat(document.querySelector("#tile-month strong").textContent) > 0`)
	page.waitForText("#tile-disk", "budget 1.5\u00a0TB")
	page.waitForText("#problems", "traffic_budget is 1.0 kB")
	require.Empty(t, page.errors)
}
