package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

func TestPublishersWithARevokedKeyFailTheCheck(t *testing.T) {
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(100)
	requireSuccess(t, "network", "update", "--network", n.operatorFile, "--rotate-publisher-key")
	for _, publisher := range n.ListPublishers() {
		devnettest.WaitUntil(t, publisher.Name+" fails the check", func() bool {
			result := runCommand(t, "status", "--check", "--api", publisher.APIURL)
			return result.exitCode == 1 && strings.Contains(result.stdout, "publisher_key_revoked")
		})
		require.ErrorContains(t, publisher.GetClient().GetJSON(t.Context(), "/readyz", new(any)), "publisher_key_revoked")
	}
	copyFile(t, getSiblingPath(n.operatorFile, network.PublisherKeyFileName), getSiblingPath(n.NetworkFile,
		network.PublisherKeyFileName))
	for _, publisher := range n.ListPublishers() {
		devnettest.WaitUntil(t, publisher.Name+" passes the check", func() bool {
			return runCommand(t, "status", "--check", "--api", publisher.APIURL).exitCode == 0
		})
	}
}
