package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// --offline leaves the same files as an interruption before the sending.
func TestRepeatedRemovalSendsTheUnsentRegistry(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n, id := startOperatedNetwork(t, time.Second), identity.NodeID{1}.String()
	requireSuccess(t, "registry", "add", "--network", n.operatorFile, "--yes", id)
	remove := []string{"registry", "remove", "--network", n.operatorFile, "--yes", id}
	requireSuccess(t, append(remove, "--offline")...)
	requireSuccess(t, remove...)
	devnettest.WaitUntil(t, "a client reads the removal", func() bool {
		return strings.Contains(requireSuccess(t, "registry", "list", "--network", n.clientFile), "member count 9")
	})
	requireFailure(t, "is not in the registry", remove...)
}
