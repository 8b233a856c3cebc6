package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/devnet"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/network"
)

// Each update must end with publishing working, or be refused before it changes anything.

func (n *operatedNetwork) listNodeIDs(nodes ...devnet.Node) (ids []string) {
	for _, described := range nodes {
		key, err := identity.ReadKeyFile(filepath.Join(described.DataDirectory, identity.KeyFileName))
		require.NoError(n.t, err)
		ids = append(ids, identity.GetNodeID(key).String())
	}
	return ids
}

// requireRefusal checks that 'network update' fails and signs nothing.
func (n *operatedNetwork) requireRefusal(expectedMessage string, arguments ...string) {
	n.t.Helper()
	path := getSiblingPath(n.operatorFile, network.UpdatesFileName)
	before, _ := os.ReadFile(path) // The file is missing before the first update.
	requireFailure(n.t, expectedMessage, append([]string{"network", "update", "--network", n.operatorFile}, arguments...)...)
	after, _ := os.ReadFile(path)
	require.Equal(n.t, before, after)
}

func TestBaseBelowCommittedRoundsNeedsConfirmationAndResumesPublishing(t *testing.T) {
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	for _, flag := range []string{"--rotate-publisher-key", "--replace-committee"} {
		kept := n.requirePublication(1000)
		abandoned := n.requirePublication(1000)
		n.requirePublication(1000)
		n.requirePublication(1000)
		base := fmt.Sprint("--base-round=", kept.Round.Number)
		n.requireRefusal(fmt.Sprintf("Rounds %d to ", kept.Round.Number+1), flag, base)
		n.updateNetwork(flag, base, "--yes")
		next := n.requirePublication(1000)
		listed := requireSuccess(t, "list", "--namespace", "default", "--network", n.clientFile)
		require.Contains(t, listed, kept.String())
		require.Contains(t, listed, next.String())
		require.NotContains(t, listed, abandoned.String())
	}
	n.updateNetwork("--rotate-publisher-key") // The abandoned rounds are no sign of misuse.
	n.requirePublication(1000)
}

func TestRegistryKeyRotationKeepsTheActingCommittee(t *testing.T) {
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	arguments := []string{"registry", "add", "--network", n.operatorFile, "--yes"}
	for index := range byte(8) {
		arguments = append(arguments, identity.NodeID{1, index}.String())
	}
	requireSuccess(t, arguments...)
	n.updateNetwork("--rotate-registry-key")
	n.requirePublication(1000)
}

// Four of seven voters certify rounds, but cannot elect a publisher.
func TestUpdateThatNoElectionCanFollowIsRefused(t *testing.T) {
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	for _, described := range n.Nodes[5:8] {
		n.stopNode(described, syscall.SIGKILL)
	}
	n.requireRefusal("4 of the 7 voters answered, and an election needs 5", "--max-blobs=4")
}

func TestCommitteeReplacementRemovesOnlyNamedMembersAndLeavesEnoughCustodians(t *testing.T) {
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	for _, described := range n.Nodes {
		n.waitUntilReady(described)
	}
	lost := []devnet.Node{n.Nodes[2], n.Nodes[6], n.Nodes[7], n.Nodes[8]}
	for _, described := range lost {
		n.stopNode(described, syscall.SIGKILL)
	}
	n.requireRefusal("a seal needs 64", "--replace-committee", "--yes")
	n.requireRefusal("named as lost have answered", append(n.listNodeIDs(n.Nodes[3]), "--replace-committee", "--yes")...)
	n.updateNetwork(append(n.listNodeIDs(lost...), "--replace-committee", "--yes")...)
	require.Contains(t, requireSuccess(t, "registry", "list", "--network", n.clientFile), "member count 5.")
	n.requirePublication(1000)
}
