package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNetworkCreateShowsWhatAMemberNeeds(t *testing.T) {
	status, stdout, stderr := runWithInput("", "network", "create", "--dir", t.TempDir(), "--max-blobs", "32", "--round-interval", "2s")
	require.Zero(t, status, stderr)
	require.Contains(t, stdout, "up to 2.0 MB/s\n")
	require.Contains(t, stdout, "GB of disk, a steady 4.3 Mbit/s each way, and 2.8 TB of traffic a month\n")
}
