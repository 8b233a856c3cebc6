package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func TestBootstrapNodeThatNobodyCanDialIsRefused(t *testing.T) {
	networkPath := createNetworkFile(t)
	report := runForJSON[map[string]any](t, "", "init", "--network", networkPath, "--data-dir", t.TempDir())
	addBootstrapNode := func(address string) int {
		status, _, _ := runWithInput("", "network", "add-bootstrap", "--network", networkPath, "--public-key", report["public_key"].(string), "--address", address)
		return status
	}
	require.Zero(t, addBootstrapNode("192.0.2.1:7594"))
	knownbug.ExpectFailure(t, "P721", func(t testing.TB) { require.NotZero(t, addBootstrapNode("0.0.0.0:7594")) })
}
