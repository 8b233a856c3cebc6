package e2e

import (
	"context"
	"crypto/ed25519"
	"fmt"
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
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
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
	longtest.SkipUnlessEnabled(t)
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

func TestRepeatedBaseKeepsWhatWasAcknowledgedSince(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	var commands [][]string
	for _, flag := range []string{"--rotate-publisher-key", "--replace-committee"} {
		base := n.requirePublication(1000)
		arguments := []string{flag, fmt.Sprint("--base-round=", base.Round.Number), "--yes"}
		n.updateNetwork(arguments...)
		version, later := n.loadOperatorFile().Base.Version, n.requirePublication(1000)
		n.updateNetwork(arguments...)
		require.Equal(t, version, n.loadOperatorFile().Base.Version)
		n.requireListed(base, later, n.requirePublication(1000))
		commands = append(commands, arguments)
	}
	n.requireRefusal("has already applied", commands[0]...)
	n.requireRefusal("has already applied", append(n.listNodeIDs(n.Nodes[7]), commands[1]...)...)

	arguments := append(slices.Clone(commands[1]), fmt.Sprint("--reapply=", n.loadOperatorFile().Base.Version))
	abandoned := n.requirePublication(1000)
	n.updateNetwork(arguments...)
	later := n.requirePublication(1000)
	n.updateNetwork(arguments...)
	n.requireListed(later, n.requirePublication(1000))
	require.NotContains(t, requireSuccess(t, "list", "--namespace", "default", "--network", n.clientFile), abandoned.String())
}

func TestEmptyBaseResumesPublishingAfterAllStoresAreWiped(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	// A member whose record is missing gets no seat.
	n.waitForAllRecords(n.Nodes)
	replacement := runCommand(t, "network", "update", "--network", n.operatorFile, "--replace-committee", "--yes")
	require.Zero(t, replacement.exitCode, replacement.stderr)
	require.Contains(t, replacement.stderr, "replaced by 7 members")
	n.restartNodes(n.Nodes[1:8], n.Nodes)
	n.requireRefusal("they have no round", "--yes") // The nodes that are down may have continued without that update.
	n.updateNetwork(fmt.Sprint("--reapply=", n.loadOperatorFile().Base.Version), "--yes")
	n.startNode(n.Nodes[0], executable)
	n.startNode(n.Nodes[8], executable)
	launchNetwork(t, n.operatorFile, n.Nodes[0])
	// In the second iteration, the nodes store the rounds that are given up.
	for _, areTokensLost := range []bool{true, false} {
		arguments := []string{"--rotate-publisher-key", "--base-round=none"}
		if !areTokensLost {
			arguments = append(arguments, fmt.Sprint("--reapply=", n.loadOperatorFile().Base.Version))
		}
		n.requireRefusal("Rounds 1 to ", arguments...)
		operator, standbyToken := readTokenFile(t, n.Nodes[0].TokenFile), readTokenFile(t, n.Nodes[8].TokenFile)
		n.updateNetwork(append(arguments, "--yes", fmt.Sprint("--discard-tokens=", areTokensLost))...)
		if areTokensLost {
			requireTokens(t, n.Nodes[0], map[string]bool{operator: false})
			// Either publisher can win the next term, and only the winner generates the operator's token.
			active := n.waitForActivePublisher()
			requireTokens(t, active, map[string]bool{operator: false})
			devnettest.WaitUntil(t, "the token file is replaced", func() bool {
				return !slices.Contains([]string{operator, standbyToken}, readTokenFile(t, active.TokenFile))
			})
			if active.Name != n.Nodes[0].Name {
				require.NoError(t, api.WriteToken(n.Nodes[0].TokenFile, readTokenFile(t, active.TokenFile)))
			}
		}
		next := n.requirePublication(1000)
		listed := requireSuccess(t, "list", "--namespace", "default", "--network", n.clientFile, "--json")
		require.Len(t, strings.Split(listed, "\n"), 1)
		require.Contains(t, listed, next.String())
		requireSuccess(t, "sample", next.String(), "--network", n.clientFile)
	}
}

func TestBaseOfARetiredCommitteeResumesPublishing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	kept := n.requirePublication(1000)
	for _, described := range n.Nodes[4:8] {
		requireSuccess(t, append([]string{"registry", "remove", "--network", n.operatorFile, "--yes"}, n.listNodeIDs(described)...)...)
		n.requirePublication(1000)
		n.requirePublication(1000)
		n.stopNode(described, syscall.SIGKILL)
	}
	n.requirePublication(1000)
	n.updateNetwork("--rotate-publisher-key", fmt.Sprint("--base-round=", kept.Round.Number), "--yes")
	next := n.requirePublication(1000)
	listed := requireSuccess(t, "list", "--namespace", "default", "--network", n.clientFile)
	require.Contains(t, listed, kept.String())
	require.Contains(t, listed, next.String())
}

func TestUpdateNeedsOnlyTheActingCommittee(t *testing.T) {
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	arguments := []string{"registry", "add", "--network", n.operatorFile, "--yes"}
	for index := range byte(8) {
		arguments = append(arguments, identity.NodeID{1, index}.String())
	}
	requireSuccess(t, arguments...)
	n.updateNetwork("--round-interval=2s")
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
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	for _, described := range n.Nodes[5:8] {
		n.stopNode(described, syscall.SIGKILL)
	}
	n.requireRefusal("4 of the 7 voters answered, and a change needs 5", "--max-blobs=4", "--yes")
}

func TestCommitteeReplacementRemovesOnlyNamedMembersAndLeavesEnoughCustodians(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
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

func TestRotationWhoseLastUpdateWasNotSentCanBeRepeated(t *testing.T) {
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	n.saveUpdate(network.Change{IsSuspended: true})
	file, err := network.Load(n.operatorFile)
	require.NoError(t, err)
	registry, err := file.ReadRegistry()
	require.NoError(t, err)
	require.NoError(t, remote.VisitBootstrapNodes(t.Context(), file, func(ctx context.Context, connection remote.Connection) error {
		return remote.SubmitRegistry(ctx, connection, file, registry)
	}))
	n.waitForConfiguration(n.Nodes...)
	source, err := reader.Open(reader.Options{Network: file})
	require.NoError(t, err)
	defer source.Close()
	base, err := source.ReadNewestHeader(t.Context())
	require.NoError(t, err)
	committed, err := source.ReadCheckpoint(t.Context())
	require.NoError(t, err)
	successor := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	require.NoError(t, identity.WriteKeyFile(getSiblingPath(n.operatorFile, network.PublisherKeyFileName+".new"), successor))

	n.saveUpdate(network.Change{
		PublisherKey: identity.GetPublicKey(successor), HasBase: true, BaseHeader: base.Encode(), BaseCheckpoint: committed.EncodeContents(),
	})
	n.updateNetwork("--rotate-publisher-key")
	n.requirePublication(1000)
}

func TestRegistryCommandsDoNotSendAStoredSuspension(t *testing.T) {
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	n.saveUpdate(network.Change{IsSuspended: true})
	requireFailure(t, "an update is incomplete", "registry", "add", "--network", n.operatorFile, "--yes", identity.NodeID{1}.String())
	requireFailure(t, "an update is incomplete", "registry", "send", "--network", n.operatorFile)
	n.requirePublication(1000)
}

// interruptRegistryKeyRotation leaves a rotation that is reserved and stored, but not sent.
func (n *operatedNetwork) interruptRegistryKeyRotation() {
	path := getSiblingPath(n.operatorFile, network.RegistryFileName)
	require.NoError(n.t, os.Remove(path))
	require.NoError(n.t, os.MkdirAll(filepath.Join(path+".tmp", "entry"), 0o700)) // The write needs that name.
	requireFailure(n.t, path, "network", "update", "--network", n.operatorFile, "--rotate-registry-key")
	require.NoError(n.t, os.RemoveAll(path+".tmp"))
}

func TestRotationCanBeRepeatedAfterAFailedWriteOfTheRegistry(t *testing.T) {
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	n.interruptRegistryKeyRotation()
	n.updateNetwork("--rotate-registry-key")
	n.requirePublication(1000)
}

// Otherwise a base that is stored but not sent would later revoke what was acknowledged meanwhile.
func TestChosenBaseIsSignedDuringASuspension(t *testing.T) {
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.updateNetwork("--rotate-publisher-key", fmt.Sprint("--base-round=", n.requirePublication(1000).Round.Number), "--yes")
	file, err := network.Load(n.operatorFile)
	require.NoError(t, err)
	updates := file.ListUpdatesAfter(0)
	previous, err := file.WithoutUpdates().ApplyUpdates(slices.Concat(updates[:len(updates)-1]...))
	require.NoError(t, err)
	require.True(t, previous.IsSuspended)
}

func TestCommitteeWithoutALiveVoterCanBeReplaced(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.waitForAllRecords(n.Nodes)
	n.requirePublication(1000)
	seated, seatless := []devnet.Node{n.Nodes[1], n.Nodes[4], n.Nodes[5], n.Nodes[6], n.Nodes[7]}, n.Nodes[2:4]
	for _, described := range seatless {
		n.stopNode(described, syscall.SIGTERM)
	}
	firstCommittee := waitForStatus(t, n.Nodes[0]).Publisher.Term.Committee
	n.requireRegistryEdit("committee", "--reseat")
	devnettest.WaitUntil(t, "the new committee acts", func() bool { return waitForStatus(t, n.Nodes[0]).Publisher.Term.Committee != firstCommittee })
	for _, described := range seatless {
		n.startNode(described, executable)
	}
	published := n.requirePublication(1001)
	devnettest.WaitForAcceptance(t, n.Nodes[2], published.Round.Number)
	for _, described := range seated {
		n.stopNode(described, syscall.SIGKILL)
	}
	n.updateNetwork(append(n.listNodeIDs(seated...), "--replace-committee", "--yes")...)
	n.requireListed(published, n.requirePublication(1002))
}

// The publisher awaits the lost voter, so no launch is pending.
func TestRestoredNetworkContinuesWithoutALostVoterOnlyAfterAReplacement(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if fileID, _ := vfs.OS.GetFileID(t.TempDir()); fileID == "" {
		t.Skip("the file system provides no file IDs")
	}
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.waitForAllRecords(n.Nodes)
	published := n.requirePublication(1000)
	n.requirePublication(1001)
	n.requirePublication(1002)
	n.restartNodes(nil, nil)
	for _, described := range n.Nodes {
		replaceStoreWithCopy(t, described)
	}
	lostID := n.listNodeIDs(n.Nodes[7])[0]
	n.restartNodes(slices.Delete(slices.Clone(n.Nodes), 7, 8), nil)
	requireFailure(t, "--replace-committee", "registry", "remove", lostID, "--yes", "--network", n.operatorFile)
	n.updateNetwork("--replace-committee", lostID, "--yes")
	n.requireListed(published, n.requirePublication(1003))
	file, err := network.Load(n.operatorFile)
	require.NoError(t, err)
	committee, err := membership.DecodeCommittee(file.CommitteeReplacement.Committee)
	require.NoError(t, err)
	require.Len(t, file.CommitteeReplacement.RecoveryNonces, len(committee.Seats))
}
