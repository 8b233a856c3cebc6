package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects/objectstest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
	"github.com/cobalt-relay/colonnade/internal/web/readapi"
)

// requireArchivedList checks that list --include-data has printed every acknowledged entry once, and returns all references.
func (n *operatedNetwork) requireArchivedList(printed string) (references []string) {
	for line := range strings.Lines(printed) {
		var entry readapi.Entry
		require.NoError(n.t, json.Unmarshal([]byte(line), &entry))
		reference := entry.Reference.String()
		require.NotContains(n.t, references, reference)
		if expected, isAcknowledged := n.acknowledged[reference]; isAcknowledged {
			require.True(n.t, bytes.Equal(expected, entry.Data), reference)
		}
		references = append(references, reference)
	}
	for reference := range n.acknowledged {
		require.Contains(n.t, references, reference)
	}
	return references
}

func TestArchiveOutlivesKillsRotationsExpiryAndTheNetwork(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	server := objectstest.StartServer(t)
	for name, value := range server.GetEnvironment() {
		t.Setenv(name, value)
	}
	n := createExpiringNetwork(t, 250*time.Millisecond, 30*time.Second).startAndLaunch()
	directory, stale := t.TempDir(), t.TempDir()
	locations := []string{server.GetLocation("rollup"), directory}
	getArguments := func(location string, flags ...string) []string {
		return append([]string{"archive", "--network", n.clientFile, "--namespace=default", "--to", location, "--flush-interval=1ms"}, flags...)
	}
	startArchivers := func() (kill func()) {
		first, second := startUntilKilled(t, getArguments(locations[0])...), startUntilKilled(t, getArguments(locations[1])...)
		return func() { first(); second() }
	}
	spanning := n.requirePublication(600_000)
	requireSuccess(t, getArguments(stale, "--once")...)
	stopLoad := n.startLoad()
	for range 12 {
		kill := startArchivers()
		time.Sleep(rand.N(600 * time.Millisecond))
		kill()
	}
	killArchivers := startArchivers()
	n.updateNetwork("--rotate-publisher-key")
	n.updateNetwork("--rotate-registry-key")
	n.waitForAcknowledgements("the rotations")
	stopLoad()
	last, address := n.requirePublication(1000), devnettest.ReserveAddress(t)
	output := filepath.Join(t.TempDir(), "output")
	devnettest.WaitUntil(t, "every entry has expired", func() bool {
		time.Sleep(time.Second)
		return strings.Contains(runCommand(t, "fetch", last.String(), "--network", n.clientFile, "--output", output).stderr, "expired")
	})
	killArchivers()
	requireFailure(t, "data has expired before it was archived", getArguments(stale)...)
	list := []string{"list", "--namespace=default", "--include-data", "--network", n.clientFile, "--archive"}
	requireFailure(t, "missing from the archive", append(list, stale)...)

	var listed []string
	for _, location := range locations {
		references := n.requireArchivedList(requireSuccess(t, append(list, location)...))
		require.True(t, listed == nil || slices.Equal(listed, references))
		listed = references
		requireSuccess(t, "certificate", spanning.String(), "--network", n.clientFile, "--archive", location, "--output", output)
		requireSuccess(t, "verify", output, "--network", n.clientFile)
	}
	startGateway(t, n.Manifest, address, "--archive", locations[0])
	var paged []string
	for query := "from_round=1"; ; {
		var page readapi.Page
		require.NoError(t, api.Client{URL: "http://" + address}.GetJSON(t.Context(), "/v1/namespaces/default/entries?limit=7&"+query, &page))
		if len(page.Entries) == 0 {
			break
		}
		for _, entry := range page.Entries {
			paged = append(paged, entry.Reference.String())
		}
		query = "cursor=" + page.NextCursor
	}
	require.Equal(t, listed, paged)

	for _, described := range n.Nodes {
		n.stopNode(described, syscall.SIGKILL)
	}
	reader, err := client.Open(n.clientFile, client.Options{Archive: locations[0]})
	require.NoError(t, err)
	defer reader.Close()
	for text, expected := range n.acknowledged {
		statusCode, body := callAltDA(t, http.MethodGet, fmt.Sprintf("http://%s/get/0x0143%s", address, text[2:]), nil)
		require.True(t, statusCode == http.StatusOK && bytes.Equal(expected, body), "%s has status %d", text, statusCode)
		reference, err := client.ParseReference(text)
		require.NoError(t, err)
		var fetched bytes.Buffer
		require.NoError(t, reader.Fetch(t.Context(), reference, &fetched))
		require.True(t, bytes.Equal(expected, fetched.Bytes()), text)
	}
	requireSuccess(t, "fetch", spanning.String(), "--network", n.clientFile, "--archive", directory, "--output", output)
	fetched, err := os.ReadFile(output)
	require.NoError(t, err)
	require.True(t, bytes.Equal(n.acknowledged[spanning.String()], fetched))
	result := runCommand(t, append(list, directory, "--timeout=2s")...)
	require.Equal(t, 1, result.exitCode, "only the network can show that the list is complete")
	require.Equal(t, listed, n.requireArchivedList(result.stdout))
}
