package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

// runWithInput returns a command's exit status, standard output and standard error.
func runWithInput(input string, arguments ...string) (status int, stdout, stderr string) {
	var output, errorOutput bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(strings.NewReader(input))
	root.SetOut(&output)
	root.SetErr(&errorOutput)
	status = cli.Execute(root)
	return status, output.String(), errorOutput.String()
}

func startMockNetwork(t *testing.T) *readertest.Network {
	return readertest.StartNetwork(t, network.Settings{Scheme: "sha256", MaxRows: 1}, round.ColumnCount)
}

func TestPublishAndFetchCommands(t *testing.T) {
	n, directory := startMockNetwork(t), t.TempDir()
	tokenPath, inputPath, outputPath := filepath.Join(directory, "token"), filepath.Join(directory, "input"), filepath.Join(directory, "output")
	data := strings.Repeat("\xff", round.RowPayloadBytes+1)
	require.NoError(t, os.WriteFile(tokenPath, []byte(readertest.PublisherToken+"\n"), 0o600))
	require.NoError(t, os.WriteFile(inputPath, []byte(data), 0o600))
	for _, source := range []string{inputPath, standardStream} {
		status, reference, stderr := runWithInput(data, "publish", source, "--api", n.StartPublisher(), "--token-file", tokenPath)
		require.Zero(t, status, stderr)
		require.Regexp(t, `^0x[0-9a-f]+\n$`, reference)

		status, stdout, stderr := runWithInput("", "fetch", reference, "--network", n.File.Path, "--output", outputPath)
		require.Zero(t, status, stderr)
		require.Empty(t, stdout)
		fetched, err := os.ReadFile(outputPath)
		require.NoError(t, err)
		require.Equal(t, data, string(fetched))

		_, stdout, _ = runWithInput("", "fetch", reference, "--network", n.File.Path, "--output", standardStream)
		require.Equal(t, data, stdout)
		_, stdout, _ = runWithInput("", "fetch", reference, "--network", n.File.Path, "--output", standardStream, "--offset", "3", "--length", "5")
		require.Equal(t, data[3:8], stdout)
		_, stdout, _ = runWithInput("", "fetch", reference, "--network", n.File.Path, "--output", standardStream, "--offset", "3")
		require.Equal(t, data[3:], stdout)
		_, _, stderr = runWithInput("", "fetch", reference, "--network", n.File.Path, "--output", standardStream, "--offset", "999999999")
		require.Contains(t, stderr, "not within")
	}
}

func TestFailedFetchLeavesOutputUnchanged(t *testing.T) {
	n, directory := startMockNetwork(t), t.TempDir()
	reference := n.Publish(0, make([]byte, 3*round.RowPayloadBytes))
	reference.Digest[0] ^= 1
	existingPath := filepath.Join(directory, "existing")
	require.NoError(t, os.WriteFile(existingPath, []byte("old"), 0o600))
	for _, outputPath := range []string{existingPath, filepath.Join(directory, "new")} {
		status, _, stderr := runWithInput("", "fetch", reference.String(), "--network", n.File.Path, "--output", outputPath)
		require.Equal(t, 1, status)
		require.Contains(t, stderr, "SHA-256")
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	content, err := os.ReadFile(existingPath)
	require.NoError(t, err)
	require.Equal(t, "old", string(content))
}

func TestSampleCommand(t *testing.T) {
	n := startMockNetwork(t)
	n.Publish(0, []byte("data"))
	status, stdout, stderr := runWithInput("", "sample", "--network", n.File.Path)
	require.Zero(t, status, stderr)
	require.Contains(t, stdout, "Round 1 is available with confidence 99.9996%")

	n.Withhold(round.AllColumns())
	status, stdout, stderr = runWithInput("", "sample", "--network", n.File.Path, "--round", "1", "--timeout", "2s", "--json")
	require.Equal(t, 1, status)
	var verdict client.Verdict
	require.NoError(t, json.Unmarshal([]byte(stdout), &verdict), stderr)
	require.False(t, verdict.IsAvailable)
	require.Zero(t, verdict.Confidence)
	require.Len(t, verdict.MissingColumns, client.DefaultSampleCount)
}

func TestClientCommandUsage(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"fetch 0x12 --network n --output o":   "malformed reference",
		"fetch 0x12 --network n":              "--output",
		"sample":                              "--network",
		"sample --network n --samples 129":    "--samples",
		"sample --network n --round 0":        "--round",
		"sample --network n --timeout 0s":     "--timeout",
		"publish f --api host --token-file t": "--api",
	} {
		status, _, stderr := runWithInput("", strings.Fields(commandLine)...)
		require.Equal(t, 2, status, commandLine)
		require.Contains(t, stderr, expected)
	}
}
