package main

import (
	"fmt"
	"testing"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
)

func TestCommandsRefuseTheReplyOfAnotherNode(t *testing.T) {
	other, dataDirectory := startFixedAPI(t, fmt.Sprintf(`{"node_id": %q}`, identity.NodeID{1})), t.TempDir()
	runForJSON[initReport](t, "", "init", "--network", createNetworkFile(t), "--data-dir", dataDirectory, "--api-address", other.Listener.Addr().String())
	requireExit(t, 1, "is not running", "status", "--check", "--data-dir", dataDirectory)
	requireExit(t, 1, "is not running", "verify-release", "package.deb", "--data-dir", dataDirectory)
}
