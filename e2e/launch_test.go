package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/devnet"
	"github.com/cobalt-relay/colonnade/internal/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/health"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/longtest"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/reader"
	"github.com/cobalt-relay/colonnade/internal/round"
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
	n.restartNodes(n.Nodes[:8], n.Nodes) // The absent standby makes the publisher wait for a launch.
	n.saveUpdate(network.Change{LaunchNonce: "interrupted"})
	publisher := n.Nodes[0]
	requireSuccess(t, "network", "launch", "--yes", "--api", publisher.APIURL, "--token-file", publisher.TokenFile, "--network", n.operatorFile)
	require.EqualValues(t, 2, waitForStatus(t, publisher).ConfigurationVersion, "the launch has signed no update with a new nonce")
	n.requirePublication(1001)
}

func TestRotationThatARestoreHasLostGivesUpNoRoundWithoutConfirmation(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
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
	const refusal = "has configuration 0, expected 2"
	requireFailure(t, refusal, append(launch, n.operatorFile)...)
	devnettest.WaitUntil(t, "a launch is pending", func() bool { return waitForStatus(t, publisher).Publisher.PendingLaunch != nil })
	require.False(t, health.HasProblem(waitForStatus(t, publisher).Problems, health.Backfilling.Code), "no round exists")
	for body, expectedMessage := range map[string]string{
		`{"registry_version": 1}`: "configuration_version is missing", `{"registry_version": 1, "configuration_version": 2}`: refusal,
		`{"registry_version": 1, "configuration_version": 0}`:                          `no update with launch_nonce ""`,
		`{"registry_version": 1, "configuration_version": 0, "launch_nonce": "other"}`: `no update with launch_nonce "other"`,
	} {
		err := publisher.GetClient().Call(t.Context(), http.MethodPost, "/v1/publisher/launch", strings.NewReader(body), new(node.PublisherStatus))
		require.ErrorContains(t, err, expectedMessage)
	}

	n.startNode(n.Nodes[8], executable) // With all members up, the publisher starts without a launch and its update.
	published := n.requirePublication(1000)
	const warning = "sending configuration 2 gives up"
	requireFailure(t, warning, "registry", "send", "--network", n.operatorFile)
	requireFailure(t, warning, "registry", "add", "--network", n.operatorFile, "--yes", identity.NodeID{1}.String())
	n.requireRefusal(warning)
	require.Contains(t, requireSuccess(t, "list", "--namespace", "default", "--network", staleFile), published.String())

	n.updateNetwork("--yes")
	devnettest.WaitUntil(t, "the publisher has the rotation", func() bool { return waitForStatus(t, publisher).ConfigurationVersion == 2 })
}

// restoreToBeforeARotation leaves a key rotation only at returning, which is down.
func restoreToBeforeARotation(t *testing.T) (n *operatedNetwork, publisher, returning devnet.Node) {
	n = startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	requireSuccess(t, "network", "update", "--network", n.operatorFile, "--rotate-publisher-key")
	publisher, returning = n.Nodes[0], n.Nodes[7]
	devnettest.WaitUntil(t, "the returning node has the rotation", func() bool { return waitForStatus(t, returning).ConfigurationVersion == 2 })
	n.restartNodes(n.Nodes[:7], append(slices.Clone(n.Nodes[:7]), n.Nodes[8:]...))
	return n, publisher, returning
}

// The operator's directory is restored together with the nodes.
func TestRotationFromAReturningNodeKeepsTheRoundsOfALaunch(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n, publisher, returning := restoreToBeforeARotation(t)
	backupFile := filepath.Join(t.TempDir(), network.FileName)
	for _, name := range []string{network.FileName, network.RegistryKeyFileName, network.RegistryFileName} {
		copyFile(t, getSiblingPath(n.NetworkFile, name), getSiblingPath(backupFile, name))
	}
	requireSuccess(t, "network", "launch", "--yes", "--api", publisher.APIURL, "--token-file", publisher.TokenFile, "--network", backupFile)
	published := n.requirePublication(1001)
	fetch := []string{"fetch", published.String(), "--timeout=5s", "--output", filepath.Join(t.TempDir(), "output"), "--network"}
	requireSuccess(t, append(fetch, n.clientFile)...)

	n.startNode(returning, executable)
	devnettest.WaitUntil(t, "the returning node reports a conflict", func() bool {
		require.NotEqualValues(t, 2, waitForStatus(t, publisher).ConfigurationVersion, "the rotation has spread")
		return slices.ContainsFunc(waitForStatus(t, returning).Problems, func(problem health.Problem) bool { return problem.Code == "configuration_conflict" })
	})
	requireSuccess(t, append(fetch, backupFile)...)

	n.operatorFile = backupFile
	n.requireRefusal("have updates that conflict with yours", "--max-blobs=3")

	// Until this repair, a client without updates can adopt the rotation from the returning node.
	n.stopNode(returning, syscall.SIGTERM)
	require.NoError(t, os.RemoveAll(filepath.Join(returning.DataDirectory, node.StoreDirectoryName)))
	copyFile(t, getSiblingPath(backupFile, network.UpdatesFileName), getSiblingPath(n.NetworkFile, network.UpdatesFileName))
	n.startNode(returning, executable)
	later := n.requirePublication(1002)
	devnettest.WaitUntil(t, "the returning node follows the launched chain", func() bool {
		status := waitForStatus(t, returning)
		return status.ConfigurationVersion == 1 && status.LatestRound >= later.Round.Number
	})
	requireSuccess(t, append(fetch, n.clientFile)...)
	require.Contains(t, requireSuccess(t, "list", "--namespace", "default", "--network", n.clientFile), published.String())
}

// A wiped network whose registered members are all up needs no launch, so no command signs an update.
func TestRotationFromAReturningNodeKeepsTheRoundsOfAStartWithoutALaunch(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n, _, returning := restoreToBeforeARotation(t)
	directory := filepath.Join(returning.DataDirectory, node.StoreDirectoryName)
	require.NoError(t, os.Rename(directory, directory+".backup"))
	n.startNode(returning, executable)
	n.startNode(n.Nodes[8], executable)
	rotated, err := network.Load(n.operatorFile)
	require.NoError(t, err)
	// Below the base, the random nonces of the terms decide whether a round is revoked.
	published := n.requirePublication(1001)
	for published.Round.Number <= rotated.Base.Header.Number {
		published = n.requirePublication(1001)
	}
	// Unlike fetch, sample adopts the members' updates before it reads.
	sample := []string{"sample", published.String(), "--network", n.clientFile}
	requireSuccess(t, sample...)

	n.stopNode(returning, syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(directory+".backup", directory))
	n.startNode(returning, executable)
	for _, described := range n.Nodes {
		devnettest.WaitUntil(t, described.Name+" has the rotation", func() bool { return waitForStatus(t, described).ConfigurationVersion == 2 })
	}
	result := runCommand(t, append(sample, "--timeout=5s")...)
	knownbug.ExpectFailure(t, "L27", func(t testing.TB) { require.Zero(t, result.exitCode, result.stderr) })
}

// updateWithoutAConflictingNode raises a launched network to the configuration version of returning. It and publisher are down.
func updateWithoutAConflictingNode(t *testing.T) (n *operatedNetwork, publisher, returning devnet.Node, published round.Reference) {
	n = startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	for _, flag := range []string{"--max-blobs=3", "--max-blobs=4"} {
		requireSuccess(t, "network", "update", "--network", n.operatorFile, flag)
	}
	publisher, returning = n.Nodes[0], n.Nodes[7]
	devnettest.WaitForAcceptance(t, returning, n.requirePublication(1001).Round.Number)
	n.restartNodes(n.Nodes[:7], append(slices.Clone(n.Nodes[:7]), n.Nodes[8:]...))
	require.NoError(t, os.Remove(getSiblingPath(n.operatorFile, network.UpdatesFileName)))
	requireSuccess(t, "network", "launch", "--yes", "--api", publisher.APIURL, "--token-file", publisher.TokenFile, "--network", n.operatorFile)
	published = n.requirePublication(1002)

	n.stopNode(publisher, syscall.SIGTERM)
	requireSuccess(t, "network", "update", "--network", n.operatorFile, "--max-blobs=5", "--yes")
	return n, publisher, returning, published
}

// The returning node is down during the update, and starts before the first term of that configuration.
func TestUpdateWithoutAConflictingNodeKeepsTheRoundsOfALaunch(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n, publisher, returning, published := updateWithoutAConflictingNode(t)
	n.startNode(returning, executable)
	devnettest.WaitUntil(t, "the returning node reports a conflict", func() bool {
		return health.HasProblem(waitForStatus(t, returning).Problems, health.ConfigurationConflict.Code)
	})
	time.Sleep(3 * time.Second) // The members would adopt its newest header meanwhile.
	list := []string{"list", "--namespace", "default", "--network", n.operatorFile}
	for range 5 {
		require.Contains(t, requireSuccess(t, list...), published.String())
	}
	n.startNode(publisher, executable)
	later := n.requirePublication(1003)
	listed := requireSuccess(t, list...)
	require.Contains(t, listed, published.String())
	require.Contains(t, listed, later.String())
}

func TestRepairThatKeepsTheStoreKeepsTheRoundsOfALaunch(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n, publisher, returning, published := updateWithoutAConflictingNode(t)
	copyFile(t, getSiblingPath(n.operatorFile, network.UpdatesFileName), getSiblingPath(n.NetworkFile, network.UpdatesFileName))
	requireFailure(t, "delete the directory 'store'", "node", "--data-dir", returning.DataDirectory)
	directory := filepath.Join(returning.DataDirectory, node.StoreDirectoryName)
	require.FileExists(t, filepath.Join(directory, "state", "configuration-updates"), "the refusal names this file")
	require.NoError(t, os.RemoveAll(directory))
	n.startNode(returning, executable)
	file, err := network.Load(n.operatorFile)
	require.NoError(t, err)
	// Members take the header with the highest term for the newest, so it must not verify.
	returningKey, err := identity.ReadKeyFile(filepath.Join(returning.DataDirectory, identity.KeyFileName))
	require.NoError(t, err)
	source, err := reader.Open(reader.Options{Network: file})
	require.NoError(t, err)
	defer source.Close()
	var headers []*round.Header
	devnettest.WaitUntil(t, "the returning node answers", func() bool {
		directory, err := source.RefreshDirectory(t.Context())
		if err != nil || directory.GetRecord(identity.GetNodeID(returningKey)) == nil {
			return false
		}
		reply, err := source.ReadHeadersFrom(t.Context(), directory.GetRecord(identity.GetNodeID(returningKey)), 0, 1)
		headers = reply.Headers
		return err == nil && !reply.IsCatchingUp
	})
	for _, header := range headers {
		require.LessOrEqual(t, header.Term.Configuration, file.LaunchVersion, "round %d of the lost term %s supersedes the launch", header.Number, header.Term)
	}
	n.startNode(publisher, executable)
	n.requirePublication(1003)
	require.Contains(t, requireSuccess(t, "list", "--namespace", "default", "--network", n.operatorFile), published.String())
}

// A conflicting voter keeps a launch from becoming pending, but a member without a seat does not.
func TestSecondLaunchRefusesWhileAMemberHasConflictingUpdates(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if fileID, _ := vfs.OS.GetFileID(t.TempDir()); fileID == "" {
		t.Skip("the file system provides no file IDs")
	}
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	publisher, returning, restored := n.Nodes[0], n.Nodes[7], n.Nodes[:7]
	n.waitForAllRecords(restored)
	n.stopNode(n.Nodes[8], syscall.SIGTERM)
	n.requirePublication(1000)
	firstCommittee := waitForStatus(t, publisher).Publisher.Term.Committee
	n.stopNode(returning, syscall.SIGTERM)
	requireSuccess(t, "registry", "committee", "--reseat", "--network", n.operatorFile)
	devnettest.WaitUntil(t, "the new committee acts", func() bool {
		status := waitForStatus(t, publisher).Publisher
		return status.State == election.StateActive && status.Term.Committee != firstCommittee
	})
	n.requirePublication(1000)
	n.restartNodes(nil, nil)
	for _, described := range restored {
		require.NoError(t, os.CopyFS(filepath.Join(described.DataDirectory, "backup"), os.DirFS(filepath.Join(described.DataDirectory, node.StoreDirectoryName))))
	}
	n.restartNodes(n.Nodes[:8], nil)
	for _, flag := range []string{"--max-blobs=3", "--max-blobs=4"} {
		requireSuccess(t, "network", "update", "--network", n.operatorFile, flag)
	}
	devnettest.WaitForAcceptance(t, returning, n.requirePublication(1001).Round.Number)
	n.restartNodes(nil, restored)
	for _, described := range restored {
		require.NoError(t, os.Rename(filepath.Join(described.DataDirectory, "backup"), filepath.Join(described.DataDirectory, node.StoreDirectoryName)))
	}
	n.restartNodes(restored, nil)
	require.NoError(t, os.Remove(getSiblingPath(n.operatorFile, network.UpdatesFileName)))
	launch := []string{"network", "launch", "--yes", "--api", publisher.APIURL, "--token-file", publisher.TokenFile, "--network", n.operatorFile}
	requireSuccess(t, launch...)
	published := n.requirePublication(1002)

	for _, described := range restored {
		n.stopNode(described, syscall.SIGTERM)
		replaceStoreWithCopy(t, described)
	}
	n.restartNodes(restored, nil)
	n.startNode(returning, executable)
	waitForStatus(t, returning)
	requireFailure(t, "have updates that conflict with yours", launch...)
	require.EqualValues(t, 1, waitForStatus(t, publisher).ConfigurationVersion)

	n.stopNode(returning, syscall.SIGTERM)
	requireSuccess(t, launch...)
	n.requirePublication(1003)
	require.Contains(t, requireSuccess(t, "list", "--namespace", "default", "--network", n.operatorFile), published.String())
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
