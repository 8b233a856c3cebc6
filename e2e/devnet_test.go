package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestEveryNodeAcceptsEveryRoundInEachDesign(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, design := range []string{"gossipsub", "pull", "forest"} {
		t.Run(design, func(t *testing.T) {
			t.Parallel()
			output := requireSuccess(t, "devnet", "--members=6", "--full=1", "--scheme=sha256", "--round-interval=1s",
				"--blobs=9", "--rounds=3", "--json", "--dissemination="+design)
			acceptedCounts := map[round.Number]int{}
			for line := range strings.Lines(output) {
				var report devnet.RoundReport
				require.NoError(t, json.Unmarshal([]byte(line), &report))
				acceptedCounts[report.Round] = report.AcceptedCount
			}
			require.Equal(t, map[round.Number]int{1: 8, 2: 8, 3: 8}, acceptedCounts)
		})
	}
}

func TestFilesOutliveThePublisher(t *testing.T) {
	t.Parallel()
	manifest, _ := startDevnet(t, t.TempDir(), "--members=16", "--full=1", "--scheme=sha256", "--round-interval=2s", "--blobs=0")
	publisher := manifest.Nodes[0]
	large := make([]byte, 10_000_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	published := map[string][]byte{}
	for _, data := range [][]byte{large, {7}, bytes.Repeat([]byte{0xFF}, 200_000)} {
		path := filepath.Join(t.TempDir(), "input")
		require.NoError(t, os.WriteFile(path, data, 0o600))
		published[requireSuccess(t, "publish", path, "--api", publisher.APIURL, "--token-file", publisher.TokenFile)] = data
	}
	latestRound := waitForStatus(t, publisher).LatestRound
	for _, described := range manifest.Nodes {
		for number := range latestRound {
			devnettest.WaitForAcceptance(t, described, number+1)
		}
	}
	for _, killed := range manifest.Nodes[:2] { // The publisher, then the full-custody node too.
		killNode(t, killed)
		for reference, data := range published {
			path := filepath.Join(t.TempDir(), "output")
			requireSuccess(t, "fetch", reference, "--network", manifest.NetworkFile, "--output", path)
			fetched, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, fetched), "%d bytes differ after %s was killed", len(data), killed.Name)
		}
	}
}

func TestKilledNodesKeepIdentityColumnsAndVerdicts(t *testing.T) {
	t.Parallel()
	manifest, _ := startDevnet(t, t.TempDir(), "--members=3", "--full=1", "--scheme=sha256", "--round-interval=1s")
	for _, described := range []devnet.Node{manifest.Nodes[2], manifest.Nodes[0]} {
		before, verdict := waitForStatus(t, described), devnettest.WaitForAcceptance(t, described, 2)
		columnPath := fmt.Sprintf("/v1/rounds/2/columns/%d", verdict.CustodyColumns[0])
		var column, columnAfter api.Column
		require.NoError(t, described.GetClient().GetJSON(t.Context(), columnPath, &column))

		second := runCommand(t, described.Command[1:]...)
		require.Equal(t, 1, second.exitCode)
		require.Contains(t, second.stderr, "already in use")

		killNode(t, described)
		witness := manifest.Nodes[1]
		missedRound := waitForStatus(t, witness).LatestRound + 1
		if described.Name != "publisher" {
			devnettest.WaitForAcceptance(t, witness, missedRound+1)
		}
		startBackground(t, described.Command...)

		after := waitForStatus(t, described)
		require.Equal(t, before.NodeID, after.NodeID)
		require.Equal(t, before.AdvertisedColumns, after.AdvertisedColumns)
		verdictAfter, err := described.GetClient().GetRound(t.Context(), 2)
		require.NoError(t, err)
		require.Equal(t, verdict, verdictAfter)
		require.NoError(t, described.GetClient().GetJSON(t.Context(), columnPath, &columnAfter))
		require.Equal(t, column, columnAfter)
		for _, number := range []round.Number{missedRound, missedRound + 3} {
			require.Empty(t, devnettest.WaitForAcceptance(t, described, number).Variants)
		}
	}
}

func TestDevnetStopsItsNodesAndResumes(t *testing.T) {
	t.Parallel()
	// This process keeps the ports locked between the runs.
	directory := filepath.Dir(devnettest.Create(t, 1, 2).NetworkFile)
	manifest, stop := startDevnet(t, directory, "--members=2", "--full=1", "--scheme=sha256", "--round-interval=1s")
	member := manifest.Nodes[2]
	verdict := devnettest.WaitForAcceptance(t, member, 1)
	require.Contains(t, requireSuccess(t, "status", "--api", member.APIURL), "8 columns advertised, 8 required")
	stop()
	for _, described := range manifest.Nodes {
		require.False(t, isRunning(described), described.Name)
	}
	require.Equal(t, 1, runCommand(t, "status", "--api", member.APIURL).exitCode)
	require.Equal(t, 2, runCommand(t, "devnet", "--dir", directory, "--members=3").exitCode)

	require.NotContains(t, requireSuccess(t, "devnet", "--dir", directory, "--rounds=2"), "round 1:")
	startBackground(t, member.Command...)
	require.Equal(t, verdict, devnettest.WaitForAcceptance(t, member, 1))
}

func TestBadInputHasClearErrorsAndExitStatuses(t *testing.T) {
	t.Parallel()
	broken := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(broken, "config.toml"), []byte("\nuplink_mbit = -1"), 0o600))
	for _, test := range []struct {
		arguments string
		exitCode  int
		expected  string
	}{
		{"node", 2, "--data-dir"},
		{"node --data-dir absent", 1, "colonnade init"},
		{"node --data-dir . --group-count 200", 2, "--group-count"},
		{"node --data-dir " + broken, 1, "line 2: uplink_mbit"},
		{"devnet --scheme md5", 2, "md5"},
		{"devnet --blobs 257", 2, "--blobs"},
		{"devnet --members -1", 2, "--members"},
		{"devnet --dissemination flood", 2, "flood"},
	} {
		result := runCommand(t, strings.Fields(test.arguments)...)
		require.Equal(t, test.exitCode, result.exitCode, "%s: %s", test.arguments, result.stderr)
		require.Contains(t, result.stderr, test.expected)
	}
}

func TestDevnetOutlivesANodeAndReportsItsMissingRounds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	directory := t.TempDir()
	results := make(chan commandResult, 1)
	go func() {
		defer close(results)
		results <- runCommand(t, "devnet", "--dir", directory, "--members=2", "--full=1", "--scheme=sha256", "--round-interval=1s", "--rounds=8")
	}()
	killNode(t, waitForManifest(t, directory).Nodes[2])
	result := <-results
	require.Equal(t, 1, result.exitCode, result.stderr)
	require.Contains(t, result.stdout, "round 8: ")
	require.Contains(t, result.stderr, "member-0 ended (signal: killed)")
	require.Regexp(t, "not every node accepted .*; not by member-0", result.stderr)
}
