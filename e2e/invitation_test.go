package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestDashboardShowsTheAdmissionAndAnAnnouncedRelease(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := devnettest.Create(t, 3, 0)
	network.StartAll()
	network.Publish(100)
	networkFlag, dataDirectory, checksumsPath := "--network="+network.NetworkFile, t.TempDir(), filepath.Join(t.TempDir(), "SHA256SUMS")
	requireSuccess(t, "join", requireSuccess(t, "registry", "invite", "Ada", networkFlag), "--data-dir", dataDirectory,
		"--listen-address", "127.0.0.1:0", "--api-address", "127.0.0.1:0")
	config, err := node.LoadConfig(dataDirectory)
	require.NoError(t, err)
	running, _ := devnettest.StartNode(t, node.Options{DataDirectory: dataDirectory, Config: config})
	page := openBrowser(t, running.API.GetURL())
	page.waitForText("#problems .warning", "waits for the cooperative's next 'colonnade registry admit'")

	require.Contains(t, requireSuccess(t, "registry", "admit", networkFlag), "Admitted nodes: 1.")
	page.waitForText("#health", "This node is healthy.")

	require.NoError(t, os.WriteFile(checksumsPath, []byte(strings.Repeat("0", 64)+"  colonnade.zip\n"), 0o600))
	for date, selector := range map[string]string{"2999-01-31": "#problems .info", "2001-01-31": "#problems .warning"} {
		requireSuccess(t, "registry", "announce", "v99.0.0", networkFlag, "--checksums", checksumsPath, "--date", date)
		page.waitForText(selector, "asks for version v99.0.0 by "+date)
	}
	require.Empty(t, page.errors)
}
