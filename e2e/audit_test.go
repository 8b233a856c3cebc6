package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func runAudit(t *testing.T, manifest devnet.Manifest, expectedExitCode int, arguments ...string) (audit reader.Audit) {
	t.Helper()
	result := runCommand(t, append([]string{"audit", "--network", manifest.NetworkFile, "--json"}, arguments...)...)
	require.Equal(t, expectedExitCode, result.exitCode, result.stderr)
	require.NoError(t, json.Unmarshal([]byte(result.stdout), &audit))
	return audit
}

func describeFailures(report coverage.Report) map[identity.NodeID]string {
	descriptions := map[identity.NodeID]string{}
	for _, failure := range report.Failures {
		descriptions[failure.NodeID] = fmt.Sprintf("%s, live %t", failure.Reason, failure.IsLive)
	}
	return descriptions
}

func TestMemberWithoutOldRoundsIsToldApartFromOneThatIsDown(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	manifest, _ := startDevnet(t, t.TempDir(), "--members", "3", "--full", "1", "--scheme", "sha256", "--round-interval", "1s", "--blobs", "16")
	observer, dropping, killed := manifest.Nodes[2], manifest.Nodes[3], manifest.Nodes[4]
	droppingID, killedID := waitForStatus(t, dropping).NodeID, waitForStatus(t, killed).NodeID
	for _, described := range manifest.Nodes {
		devnettest.WaitForAcceptance(t, described, 12)
	}
	healthy := runAudit(t, manifest, 0, "--min-custodians", "2", "--max-failed", "0")
	require.Equal(t, coverage.Counts{Advertised: 5, Live: 5, Audited: 5}, healthy.Members)
	require.Equal(t, 64, healthy.AuditedMargin.ColumnCount)

	killNode(t, killed)
	killNode(t, dropping)
	require.NoError(t, os.RemoveAll(filepath.Join(dropping.DataDirectory, node.StoreDirectoryName)))
	// At this rate the backfill of one round takes minutes.
	startBackground(t, slices.Concat(dropping.Command, []string{"--downlink-mbit", "0.01"})...)
	devnettest.WaitUntil(t, "the restarted member has caught up on headers", func() bool { return waitForStatus(t, dropping).IsCaughtUp })
	expected := map[identity.NodeID]string{droppingID: "backfilling, live true", killedID: "unreachable, live false"}

	require.Equal(t, expected, describeFailures(runAudit(t, manifest, 1, "--max-failed", "0").Report))
	devnettest.WaitUntil(t, "the observer's spot checks name both members", func() bool {
		var report coverage.Report
		require.NoError(t, observer.GetClient().GetJSON(t.Context(), "/v1/coverage", &report))
		return assert.ObjectsAreEqual(expected, describeFailures(report))
	})

	t.Run("dashboard", func(t *testing.T) {
		page := openBrowser(t, observer.APIURL)
		for id, label := range map[identity.NodeID]string{droppingID: "up, backfilling", killedID: "down"} {
			page.waitUntil(fmt.Sprintf(`document.querySelector('[data-node-id="%s"] .badge').textContent === %q`, id, label))
		}
		page.evaluateExpression(`document.querySelector('[data-view="advertised"]').click()`)
		require.EqualValues(t, 2*128+3*8, page.evaluateExpression(`[...document.querySelectorAll("#heat-map button")].reduce((sum, cell) => sum + Number(cell.textContent), 0)`))
		require.EqualValues(t, 8, page.evaluateExpression(`document.querySelectorAll("#heat-map .own").length`))
		page.waitUntil(fmt.Sprintf(`document.querySelector('#rounds .accepted[title^="Round %d:"]') !== null`, waitForStatus(t, observer).LatestRound+2))
		page.waitUntil(`/^[1-9].*bit\/s$/.test(document.querySelector("#tile-bandwidth strong").textContent)`)
		require.Equal(t, "grid", page.evaluateExpression(`getComputedStyle(document.querySelector("main")).display`))
		require.Equal(t, true, page.evaluateExpression(`performance.getEntriesByType("resource").every((entry) => entry.name.startsWith(location.origin))`))
		killNode(t, observer)
		page.waitUntil(`document.querySelector("main").className === "stale"`)
		require.Empty(t, page.errors)
	})
}
