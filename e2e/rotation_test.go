package e2e

import (
	"crypto/ed25519"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestReplacementOfALiveCommitteeSupersedesNoAcknowledgedRound(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	checkLiveReplacement(t, startOperatedNetwork(t, 500*time.Millisecond))
}

// The registry's committee has no quorum, so the previous one still certifies.
func TestReplacementSupersedesNoRoundThatAnOutgoingCommitteeCertifies(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startOperatedNetwork(t, 500*time.Millisecond)
	n.requirePublication(1000)
	for index := range byte(8) {
		requireSuccess(t, "registry", "add", identity.NodeID{1, index}.String(), "--network", n.operatorFile, "--yes")
	}
	checkLiveReplacement(t, n)
}

func checkLiveReplacement(t *testing.T, n *operatedNetwork) {
	stopLoad := n.startLoad()
	n.waitUntilReady(n.Nodes[4])
	n.stopNode(n.Nodes[4], syscall.SIGTERM) // Its timeout separates the member scan from the update.
	n.updateNetwork("--replace-committee", "--yes")
	n.waitForAcknowledgements("the rotation")
	stopLoad()
	listed := requireSuccess(t, "list", "--namespace", "default", "--network", n.clientFile)
	for reference := range n.acknowledged {
		require.Contains(t, listed, reference)
	}
}

func TestKeyRotationWaitsForVotersWithIntactDisks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startOperatedNetwork(t, time.Second)
	informed, wiped, stale := n.Nodes[1:4], n.Nodes[4], n.Nodes[5:8]
	n.requirePublication(1000)
	for _, described := range stale {
		n.waitUntilReady(described)
	}
	for _, described := range stale {
		n.stopNode(described, syscall.SIGTERM)
	}
	n.requirePublication(1000)
	n.requirePublication(1000)
	for _, described := range n.Nodes {
		n.stopNode(described, syscall.SIGKILL)
	}
	require.NoError(t, os.RemoveAll(filepath.Join(wiped.DataDirectory, node.StoreDirectoryName)))
	for _, described := range n.Nodes[4:8] {
		n.startNode(described, executable)
	}
	for _, described := range n.Nodes[4:8] {
		devnettest.WaitUntil(t, described.Name+" has caught up", func() bool { return waitForStatus(t, described).IsCaughtUp })
	}
	rotation := exec.CommandContext(t.Context(), executable, "network", "update", "--network", n.operatorFile, "--rotate-publisher-key")
	rotation.Stderr = t.Output()
	require.NoError(t, rotation.Start())
	time.Sleep(6 * time.Second) // The command waits 3 s for the silent voters.
	for _, described := range informed {
		n.startNode(described, executable)
	}
	require.NoError(t, rotation.Wait())
	n.verifyAcknowledged()
}

// The wiped voters have lost the others' records too, so those seem never to have started.
func TestUpdatesDoNotTakeWipedVotersForANewNetwork(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	n.requirePublication(1000)
	n.restartNodes(n.Nodes[3:8], n.Nodes[3:8])
	launchVersion := n.loadOperatorFile().GetConfigurationVersion()
	rotation := []string{"network", "update", "--network", n.operatorFile, "--rotate-publisher-key"}
	result := runCommand(t, rotation...)
	replacement := runCommand(t, append(rotation, "--replace-committee")...)
	for _, described := range n.Nodes[:3] {
		n.startNode(described, executable)
	}
	for _, described := range n.Nodes[:3] {
		waitForStatus(t, described)
	}
	n.verifyAcknowledged()
	require.Contains(t, result.stderr, "5 of the 9 voters answered, and a change needs 6")
	require.Contains(t, replacement.stderr, "a certificate needs 64")
	require.Equal(t, launchVersion, n.loadOperatorFile().GetConfigurationVersion())
}

func TestRotationDoesNotTakeVotersWithoutLogsForANewNetwork(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	n.restartNodes(nil, nil)
	for _, described := range n.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(described.DataDirectory, node.StoreDirectoryName, "segments")))
		n.startNode(described, executable)
	}
	for _, described := range n.Nodes {
		devnettest.WaitUntil(t, described.Name+" has caught up", func() bool { return waitForStatus(t, described).IsCaughtUp })
	}
	result := runCommand(t, "network", "update", "--network", n.operatorFile, "--rotate-publisher-key")
	require.Contains(t, result.stderr, "is committed, but no member that answered can read its header")
	require.NotContains(t, result.stderr, "--replace-committee")
	n.requireRefusal("is committed, but no member", "--replace-committee", "--yes")
	n.requireRefusal("is committed, but no member", "--replace-committee", "--rotate-publisher-key", "--yes")
	require.Len(t, n.loadOperatorFile().ListUpdatesAfter(0), 1, "an update follows that of the launch")
}

func TestNetworkWithoutARoundRotatesItsKey(t *testing.T) {
	n := createOperatedNetwork(t, time.Second)
	n.restartNodes(n.Nodes[1:8], nil)
	// No record shows that the silent seats are publishers.
	arguments := append(n.listNodeIDs(n.ListPublishers()...), "--rotate-publisher-key", "--replace-committee")
	n.requireRefusal("The newest reported round is 0. Rounds that only silent members know become invalid for good.", arguments...)
	n.updateNetwork(append(arguments, "--yes")...)
	copyFile(t, getSiblingPath(n.operatorFile, network.UpdatesFileName), getSiblingPath(n.NetworkFile, network.UpdatesFileName))
	for _, described := range n.ListPublishers() {
		n.startNode(described, executable)
	}
	launchNetwork(t, n.operatorFile, n.Nodes[0])
	n.requirePublication(1000)
	n.verifyAcknowledged()
}

// restartNodes kills every node, deletes the stores of wiped, and starts restarted.
func (n *operatedNetwork) restartNodes(restarted, wiped []devnet.Node) {
	for _, described := range n.Nodes {
		n.stopNode(described, syscall.SIGKILL)
	}
	for _, described := range wiped {
		require.NoError(n.t, os.RemoveAll(filepath.Join(described.DataDirectory, node.StoreDirectoryName)))
	}
	for _, described := range restarted {
		n.startNode(described, executable)
	}
	for _, described := range restarted {
		devnettest.WaitUntil(n.t, described.Name+" has caught up", func() bool { return waitForStatus(n.t, described).IsCaughtUp })
	}
}

func TestUpdateWithoutAChangeReportsAnAbandonedRotation(t *testing.T) {
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	n.saveUpdate(network.Change{IsSuspended: true})
	require.Contains(t, runCommand(t, "network", "update", "--network", n.operatorFile).stderr, "not rotated")
	n.requirePublication(1000)
}

// writerFunc is an io.Writer.
type writerFunc func(text string)

func (f writerFunc) Write(text []byte) (int, error) {
	f(string(text))
	return len(text), nil
}

func TestRotationThatFailsDuringItsSuspensionResumesPublishing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	stopped := n.Nodes[4:8]
	signer := &registrar.Registrar{Network: n.loadOperatorFile(), Progress: writerFunc(func(text string) {
		if strings.Contains(text, "Publishing is suspended") {
			for _, described := range stopped {
				n.stopNode(described, syscall.SIGKILL)
			}
		}
	})}
	_, err := signer.UpdateConfiguration(t.Context(), registrar.Update{RotatesPublisherKey: true})
	require.ErrorContains(t, err, "the suspension is ended")
	for _, described := range stopped {
		n.startNode(described, executable)
	}
	n.requirePublication(1001)
	n.requireRegistryEdit("add", identity.NodeID{1}.String())
	n.updateNetwork("--rotate-publisher-key")
	n.requirePublication(1002)
}

func TestRotationThatWasSignedButNotSentCanBeRepeated(t *testing.T) {
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	successor := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	require.NoError(t, identity.WriteKeyFile(getSiblingPath(n.operatorFile, network.RegistryKeyFileName+".new"), successor))
	n.saveUpdate(network.Change{RegistryKey: identity.GetPublicKey(successor)})
	n.updateNetwork("--rotate-registry-key")
	n.requirePublication(1000)
}

func TestBothKeysRotateWhileTheNetworkHasAThiefsRegistry(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	requireSuccess(t, "registry", "add", identity.NodeID{1}.String(), "--network", n.NetworkFile, "--yes")
	n.requirePublication(1000)
	n.updateNetwork("--rotate-publisher-key", "--rotate-registry-key", "--keep-local-registry")
	n.requirePublication(1000)
	n.verifyAcknowledged()
}

// Each removal seats another committee. The wiped voter learns the earlier ones from the checkpoint.
func TestRotationOfBothKeysKeepsTheCertificatesOfEveryCommittee(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	var documents []string
	for _, removed := range n.listNodeIDs(n.Nodes[5:8]...) {
		path := filepath.Join(t.TempDir(), "certificate.json")
		requireSuccess(t, "certificate", n.requirePublication(1000).String(), "--network", n.clientFile, "--output", path)
		documents = append(documents, path)
		requireSuccess(t, "registry", "remove", removed, "--network", n.operatorFile, "--yes")
		n.requirePublication(1000)
		n.requirePublication(1000)
	}
	n.stopNode(n.Nodes[4], syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(filepath.Join(n.Nodes[4].DataDirectory, node.StoreDirectoryName)))
	n.startNode(n.Nodes[4], executable)
	n.waitUntilReady(n.Nodes[4])
	last := n.requirePublication(1000)
	n.updateNetwork("--rotate-publisher-key", "--rotate-registry-key")
	n.requirePublication(1000)
	for _, path := range documents {
		requireSuccess(t, "verify", path, "--network", n.operatorFile, "--offline")
	}
	file := n.loadOperatorFile()
	ranges := checkpoint.GetBase(file).Committees.Ranges
	require.GreaterOrEqual(t, len(ranges), len(documents))
	require.ErrorIs(t, file.CheckCommittee(round.Term{Committee: ranges[0].Committee}, last.Round.Number), round.ErrRevokedKey)
	require.NoError(t, file.CheckCommittee(round.Term{Committee: ranges[0].Committee}, 1))
}

// saveUpdate leaves the operator's directory as a command does that is killed before it sends change.
func (n *operatedNetwork) saveUpdate(change network.Change) {
	file, err := network.Load(n.operatorFile)
	require.NoError(n.t, err)
	key, err := file.ReadRegistryKey(file.GetSiblingPath(network.RegistryKeyFileName))
	require.NoError(n.t, err)
	updated, err := file.SignUpdate(key, change)
	require.NoError(n.t, err)
	require.NoError(n.t, updated.SaveUpdates())
}
