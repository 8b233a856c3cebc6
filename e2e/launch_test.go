package e2e

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestRestoredNetworkContinuesAfterTheLaunchCommand(t *testing.T) {
	if fileID, _ := vfs.OS.GetFileID(t.TempDir()); fileID == "" {
		t.Skip("the file system provides no file IDs")
	}
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	for _, described := range n.Nodes {
		n.stopNode(described, syscall.SIGKILL)
		replaceStoreWithCopy(t, described)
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

func TestLaunchThatWasSignedButNotSentCanBeRepeated(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	n.restartNodes(n.Nodes, n.Nodes)
	n.updateNetwork()
	n.waitForConfiguration(n.Nodes[0])
	n.saveUpdate(network.Change{LaunchNonce: "interrupted"})
	publisher := n.Nodes[0]
	requireSuccess(t, "network", "launch", "--yes", "--api", publisher.APIURL, "--token-file", publisher.TokenFile, "--network", n.operatorFile)
	require.NotEqual(t, "interrupted", n.loadOperatorFile().LaunchNonce)
	n.waitForConfiguration(publisher)
	n.requirePublication(1001)
}

func getLaunchCommand(publisher devnet.Node, networkFile string) []string {
	return []string{"network", "launch", "--yes", "--api", publisher.APIURL, "--token-file", publisher.TokenFile, "--network", networkFile}
}

// copyOperatorDirectory returns the network file of a backup of the operator's directory.
func (n *operatedNetwork) copyOperatorDirectory() string {
	directory := filepath.Join(n.t.TempDir(), "backup")
	require.NoError(n.t, os.CopyFS(directory, os.DirFS(filepath.Dir(n.operatorFile))))
	require.NoError(n.t, os.Chmod(filepath.Join(directory, network.RegistryKeyFileName), 0o600))
	return filepath.Join(directory, network.FileName)
}

// requireListed checks that new clients list each reference, whichever bootstrap node they reach first.
func (n *operatedNetwork) requireListed(references ...round.Reference) {
	n.t.Helper()
	for range 8 {
		listed := requireSuccess(n.t, "list", "--namespace", "default", "--network", n.clientFile)
		for _, reference := range references {
			require.Contains(n.t, listed, reference.String())
		}
	}
}

func TestRotationThatARestoreHasLostGivesUpNoRoundWithoutConfirmation(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	backupFile := n.copyOperatorDirectory()
	requireSuccess(t, "network", "update", "--network", n.operatorFile, "--rotate-publisher-key")
	n.restartNodes(n.Nodes, n.Nodes) // Empty stores are the oldest backup.
	publisher, version := n.Nodes[0], n.loadOperatorFile().GetConfigurationVersion()
	refusal := fmt.Sprint("has configuration 0, expected ", version)
	requireFailure(t, refusal, getLaunchCommand(publisher, n.operatorFile)...)
	devnettest.WaitUntil(t, "a launch is pending", func() bool { return isLaunchDue(waitForStatus(t, publisher)) })
	require.False(t, health.HasProblem(waitForStatus(t, publisher).Problems, health.Backfilling.Code), "no round exists")
	for body, expectedMessage := range map[string]string{
		`{"registry_version": 1}`: "configuration_version is missing",
		fmt.Sprintf(`{"registry_version": 1, "configuration_version": %d}`, version):   refusal,
		`{"registry_version": 1, "configuration_version": 0}`:                          `no update with launch_nonce ""`,
		`{"registry_version": 1, "configuration_version": 0, "launch_nonce": "other"}`: `no update with launch_nonce "other"`,
	} {
		err := publisher.GetClient().Call(t.Context(), http.MethodPost, "/v1/publisher/launch", strings.NewReader(body), new(node.PublisherStatus))
		require.ErrorContains(t, err, expectedMessage)
	}

	requireSuccess(t, getLaunchCommand(publisher, backupFile)...)
	published := n.requirePublication(1000)
	const conflict = "Conflicting updates"
	requireFailure(t, conflict, "registry", "send", "--network", n.operatorFile)
	requireFailure(t, conflict, "registry", "add", "--network", n.operatorFile, "--yes", identity.NodeID{1}.String())
	n.requireRefusal(conflict, "--yes")
	n.requireListed(published)
}

// A node cannot recognize the snapshot of its volume, so the network continues without a launch.
func TestRotationThatSnapshotsHaveLostIsSentOnlyAfterAConfirmation(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	n.saveUpdate(network.Change{IsSuspended: true})
	n.saveUpdate(network.Change{PublisherKey: make([]byte, ed25519.PublicKeySize), HasBase: true})
	published := n.requirePublication(1001)
	const warning = "as after a restore"
	requireFailure(t, warning, "registry", "send", "--network", n.operatorFile)
	requireFailure(t, warning, "registry", "add", "--network", n.operatorFile, "--yes", identity.NodeID{1}.String())
	n.requireRefusal("which that base does not keep", "--yes")
	reapplication := fmt.Sprint("--reapply=", n.loadOperatorFile().Base.Version)
	n.requireRefusal(warning, reapplication)
	n.requireListed(published)

	n.updateNetwork(reapplication, "--yes")
	n.waitForConfiguration(n.Nodes[0])
}

func TestRotationIsSentAgainToRestoredNodesThatHaveNotContinued(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if fileID, _ := vfs.OS.GetFileID(t.TempDir()); fileID == "" {
		t.Skip("the file system provides no file IDs")
	}
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.waitForAllRecords(n.Nodes)
	n.requirePublication(1000)
	n.restartNodes(n.Nodes[1:8], nil)
	file := n.loadOperatorFile()
	source, err := reader.Open(reader.Options{Network: file})
	require.NoError(t, err)
	defer source.Close()
	base, err := source.ReadNewestHeader(t.Context())
	require.NoError(t, err)
	n.saveUpdate(network.Change{IsSuspended: true})
	n.saveUpdate(network.Change{PublisherKey: make([]byte, ed25519.PublicKeySize), HasBase: true, BaseHeader: base.Encode()})
	n.requireRefusal("they may be acknowledging rounds", "--yes")

	n.restartNodes(nil, nil)
	for _, described := range n.Nodes {
		replaceStoreWithCopy(t, described)
	}
	n.restartNodes(n.Nodes[1:8], nil)
	n.updateNetwork("--yes")
	n.waitForConfiguration(n.Nodes[1])
}

// launchWithoutLostChanges wipes all nodes but returning, which stays down with the changes
// of loseChanges, and launches the network from a backup of the operator's directory.
func launchWithoutLostChanges(t *testing.T, loseChanges func(*operatedNetwork)) (n *operatedNetwork, returning devnet.Node, published round.Reference) {
	n = startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	backupFile, keyPath := n.copyOperatorDirectory(), getSiblingPath(n.NetworkFile, network.PublisherKeyFileName)
	copyFile(t, keyPath, keyPath+".backup")
	loseChanges(n)
	returning = n.Nodes[7]
	devnettest.WaitForAcceptance(t, returning, n.requirePublication(1001).Round.Number)
	n.restartNodes(nil, nil)
	copyFile(t, keyPath+".backup", keyPath)
	n.restartNodes(n.Nodes[:7], append(slices.Clone(n.Nodes[:7]), n.Nodes[8:]...))
	n.operatorFile = backupFile
	requireSuccess(t, getLaunchCommand(n.Nodes[0], backupFile)...)
	return n, returning, n.requirePublication(1002)
}

func TestRotationFromAReturningNodeKeepsTheRoundsOfALaunch(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n, returning, published := launchWithoutLostChanges(t, func(n *operatedNetwork) { n.updateNetwork("--rotate-publisher-key") })
	n.startNode(returning, executable)
	devnettest.WaitUntil(t, "the returning node reports a conflict", func() bool {
		return health.HasProblem(waitForStatus(t, returning).Problems, health.ConfigurationConflict.Code)
	})
	n.requireListed(published)
	requireSuccess(t, "sample", published.String(), "--network", n.clientFile)
	requireFailure(t, "count as down", "audit", "--network", n.clientFile)
	n.updateNetwork("--max-blobs=3")
	n.requireListed(published, n.requirePublication(1003))

	// The repair keeps the store.
	n.stopNode(returning, syscall.SIGTERM)
	copyFile(t, getSiblingPath(n.operatorFile, network.UpdatesFileName), getSiblingPath(n.NetworkFile, network.UpdatesFileName))
	n.startNode(returning, executable)
	later := n.requirePublication(1004)
	devnettest.WaitForAcceptance(t, returning, later.Round.Number)
	n.waitForConfiguration(returning)
	n.requireListed(published, later)

	// The next election needs the repaired voter.
	for _, described := range []devnet.Node{n.Nodes[0], n.Nodes[6]} {
		n.stopNode(described, syscall.SIGKILL)
	}
	n.startNode(n.Nodes[0], executable)
	n.requireListed(published, later, n.requirePublication(1005))
}

// The returning node is down during the next update, and starts before the first term of that configuration.
func TestReturningNodeDiscardsLostChangesAndKeepsTheRoundsOfALaunch(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	lostID, addedID := identity.NodeID{1}.String(), identity.NodeID{2}.String()
	n, returning, published := launchWithoutLostChanges(t, func(n *operatedNetwork) {
		n.updateNetwork("--max-blobs=3")
		n.updateNetwork("--replace-committee", "--yes")
		for stake := range 3 {
			n.requireRegistryEdit("add", lostID, fmt.Sprint("--stake=", stake+1))
		}
	})
	publisher := n.Nodes[0]
	n.stopNode(publisher, syscall.SIGTERM)
	n.requireRegistryEdit("add", addedID)
	n.updateNetwork("--max-blobs=5")
	n.startNode(returning, executable)
	n.waitForConfiguration(returning)
	time.Sleep(3 * time.Second) // The members would adopt its newest header and registry meanwhile.
	n.requireListed(published)
	members := requireSuccess(t, "registry", "list", "--network", n.clientFile)
	require.Contains(t, members, addedID)
	require.NotContains(t, members, lostID)

	n.startNode(publisher, executable)
	later := n.requirePublication(1003)
	devnettest.WaitForAcceptance(t, returning, later.Round.Number)
	n.requireListed(published, later)
}

func TestSecondLaunchFromTheSameBackupSupersedesTheFirst(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n, returning, published := launchWithoutLostChanges(t, func(n *operatedNetwork) {
		n.restartNodes(n.Nodes, n.Nodes)
		launchNetwork(t, n.operatorFile, n.Nodes[0])
		n.updateNetwork("--max-blobs=3")
	})
	n.startNode(returning, executable)
	n.waitForConfiguration(returning)
	later := n.requirePublication(1003)
	devnettest.WaitForAcceptance(t, returning, later.Round.Number)
	n.requireListed(published, later)
}

// replaceStoreWithCopy makes a stopped node count as restored.
func replaceStoreWithCopy(t *testing.T, described devnet.Node) {
	directory := filepath.Join(described.DataDirectory, node.StoreDirectoryName)
	require.NoError(t, os.Rename(directory, directory+".backup"))
	require.NoError(t, os.CopyFS(directory, os.DirFS(directory+".backup")))
}

func TestUpdatesAfterARestoreOfAllVotersNeedAConfirmation(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if fileID, _ := vfs.OS.GetFileID(t.TempDir()); fileID == "" {
		t.Skip("the file system provides no file IDs")
	}
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	voters := n.Nodes[1:8]
	// A publisher without a record would count as a silent voter.
	n.waitForAllRecords(voters)
	n.requirePublication(1000)
	n.requirePublication(1000)
	for _, described := range n.Nodes {
		n.stopNode(described, syscall.SIGTERM)
	}
	for _, described := range voters {
		replaceStoreWithCopy(t, described)
	}
	n.restartNodes(voters, nil)
	n.requireRefusal("to give them up for good, add --base-round", "--rotate-publisher-key", "--yes")
	n.requireRefusal("the silent publishers", "--rotate-publisher-key", "--replace-committee", "--yes")
	n.updateNetwork("--rotate-publisher-key", "--yes", fmt.Sprint("--base-round=", waitForStatus(t, voters[0]).LatestRound))
	file := n.loadOperatorFile()
	registry, err := file.ReadRegistry()
	require.NoError(t, err)
	require.Greater(t, registry.GetHead().Version, file.GetVersionBefore(file.Base.Version), "a lost registry would replace this one")
}

func TestCopiedDevnetResumes(t *testing.T) {
	t.Parallel()
	original, copied := t.TempDir(), t.TempDir()
	requireSuccess(t, "devnet", "--dir", original, "--members=2", "--full=1", "--scheme=sha256", "--round-interval=1s", "--blobs=1", "--rounds=1")
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	requireSuccess(t, "devnet", "--dir", copied, "--blobs=1", "--rounds=2")
}
