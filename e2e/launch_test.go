package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/vfs"
)

func TestRestoredNetworkContinuesAfterTheLaunchCommand(t *testing.T) {
	if fileID, _ := vfs.OS.GetFileID(t.TempDir()); fileID == "" {
		t.Skip("the file system provides no file IDs")
	}
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	for _, described := range n.Nodes {
		n.stopNode(described, syscall.SIGKILL)
		directory := filepath.Join(described.DataDirectory, node.StoreDirectoryName)
		require.NoError(t, os.Rename(directory, directory+".backup"))
		require.NoError(t, os.CopyFS(directory, os.DirFS(directory+".backup")))
	}
	for _, described := range n.Nodes {
		n.startNode(described, executable)
	}
	publisher := n.Nodes[0]
	waitForStatus(t, publisher)
	launch := []string{"network", "launch", "--network", n.operatorFile, "--api", publisher.APIURL, "--token-file", publisher.TokenFile}
	requireFailure(t, "the launch is not confirmed", launch...)
	requireSuccess(t, append(launch, "--yes")...)
	n.requirePublication(1000)
	n.verifyAcknowledged()
}

func TestRotationThatARestoreHasLostGivesUpNoRoundWithoutConfirmation(t *testing.T) {
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	staleFile := filepath.Join(t.TempDir(), filepath.Base(n.operatorFile))
	copyFile(t, n.operatorFile, staleFile)
	copyFile(t, getSiblingPath(n.NetworkFile, network.RegistryFileName), getSiblingPath(staleFile, network.RegistryFileName))
	requireSuccess(t, "network", "update", "--network", n.operatorFile, "--rotate-publisher-key")
	// Empty stores are the oldest backup. The absent standby makes the publisher wait for a launch.
	n.restartNodes(n.Nodes[:8], n.Nodes)
	publisher := n.Nodes[0]
	launch := []string{"network", "launch", "--yes", "--api", publisher.APIURL, "--token-file", publisher.TokenFile, "--network"}
	requireFailure(t, "the publisher has configuration 0, expected 2", append(launch, n.operatorFile)...)

	requireSuccess(t, append(launch, staleFile)...)
	published := n.requirePublication(1000)
	const warning = "sending configuration 2 gives up"
	requireFailure(t, warning, "registry", "send", "--network", n.operatorFile)
	requireFailure(t, warning, "registry", "add", "--network", n.operatorFile, "--yes", identity.NodeID{1}.String())
	n.requireRefusal(warning)
	require.Contains(t, requireSuccess(t, "list", "--namespace", "default", "--network", staleFile), published.String())

	n.updateNetwork("--yes")
	devnettest.WaitUntil(t, "the publisher has the rotation", func() bool { return waitForStatus(t, publisher).ConfigurationVersion == 2 })
}

func TestUpdatesAfterARestoreOfAllVotersNeedAConfirmation(t *testing.T) {
	if fileID, _ := vfs.OS.GetFileID(t.TempDir()); fileID == "" {
		t.Skip("the file system provides no file IDs")
	}
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	voters := n.Nodes[1:8]
	// A publisher without a record would count as a silent voter.
	for _, described := range voters {
		devnettest.WaitUntil(t, described.Name+" has every record", func() bool { return waitForStatus(t, described).DirectoryRecordCount == len(n.Nodes) })
	}
	n.requirePublication(1000)
	n.requirePublication(1000)
	for _, described := range n.Nodes {
		n.stopNode(described, syscall.SIGTERM)
	}
	for _, described := range voters {
		directory := filepath.Join(described.DataDirectory, node.StoreDirectoryName)
		require.NoError(t, os.Rename(directory, directory+".backup"))
		require.NoError(t, os.CopyFS(directory, os.DirFS(directory+".backup")))
	}
	n.restartNodes(voters, nil)
	n.requireRefusal("Later rounds that only those members know become invalid for good", "--rotate-publisher-key")
	n.requireRefusal("Later rounds that only those members know may expire early", "--round-interval=2s")
}

func TestCopiedDevnetResumes(t *testing.T) {
	t.Parallel()
	original, copied := t.TempDir(), t.TempDir()
	requireSuccess(t, "devnet", "--dir", original, "--members=2", "--full=1", "--scheme=sha256", "--round-interval=1s", "--blobs=1", "--rounds=1")
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	requireSuccess(t, "devnet", "--dir", copied, "--blobs=1", "--rounds=2")
}
