package main

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/join"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

// The command itself compares each read, and then every stored item, with the publisher's.
func TestMemberBackfillsGeneratedChainOnHardDisk(t *testing.T) {
	startProcessTest(t)
	network := devnettest.Create(t, 0, 11)
	stops := network.StartAll()
	_, publication := network.Publish(1)
	for _, described := range network.Nodes {
		devnettest.WaitForAcceptance(t, described, publication.Round)
	}
	for _, stop := range stops {
		stop()
	}
	directory := filepath.Dir(network.NetworkFile)
	output, err := newLabCommand(t, "generate", directory, "--rounds=1500", "--expired-rounds=100").CombinedOutput()
	require.NoError(t, err, "%s", output)
	runJoin := func(flags ...string) (result join.Result, progress string) {
		var errorOutput bytes.Buffer
		command := newLabCommand(t, append([]string{"join", directory, "--rows=0", "--hard-disk", "--reads=20", "--timeout=4m"}, flags...)...)
		command.Stderr = &errorOutput
		output, err := command.Output()
		require.NoError(t, err, "%s", &errorOutput)
		require.NoError(t, json.Unmarshal(output, &result))
		return result, errorOutput.String()
	}
	result, progress := runJoin()
	require.Positive(t, result.StoredColumnBytes)
	require.Less(t, result.Disk.SyncCount, 1500, "commits are not batched")
	require.True(t, strings.Contains(progress, "certificates missing"), progress)

	result, _ = runJoin("--keep-store", "--min-duration=3s")
	require.Zero(t, result.FetchedColumnBytes)
	require.Positive(t, result.ServedReadCount)
}
