package e2e

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// These tests run the procedures of docs/procedures.md.

func TestFailoverKeyRotationsAndNewLimitsUnderLoad(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	stopLoad := n.startLoad()
	runningClient, err := client.Open(n.clientFile, client.Options{})
	require.NoError(t, err)
	defer runningClient.Close()
	requireFetch(t, runningClient, n.requirePublication(100).String())

	failed, absent := n.waitForActivePublisher(), n.Nodes[4]
	n.stopNode(failed, syscall.SIGKILL)
	n.waitForAcknowledgements("the failover")
	n.startNode(failed, executable)
	n.stopNode(absent, syscall.SIGKILL)
	for _, argument := range []string{"--rotate-publisher-key", "--rotate-registry-key", "--max-blobs=20", "--round-interval=1500ms"} {
		n.updateNetwork(argument)
		n.waitForAcknowledgements(argument)
	}
	n.startNode(absent, executable)
	wiped := n.Nodes[5]
	n.stopNode(wiped, syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(filepath.Join(wiped.DataDirectory, node.StoreDirectoryName)))
	n.startNode(wiped, executable)
	n.waitUntilReady(wiped)
	n.stopNode(n.waitForActivePublisher(), syscall.SIGKILL)
	n.waitForAcknowledgements("the second failover")
	stopLoad()

	large := n.requirePublication(16 * round.RowPayloadBytes)
	requireFetch(t, runningClient, large.String())
	var header api.Header
	devnettest.WaitForAcceptance(t, absent, large.Round.Number)
	require.NoError(t, absent.GetClient().GetJSON(t.Context(), fmt.Sprintf("/v1/rounds/%d/header", large.Round.Number), &header))
	require.Greater(t, len(header.Commitments), 2)
	require.Equal(t, n.loadOperatorFile().GetConfigurationVersion(), n.waitUntilReady(absent).ConfigurationVersion)
	for _, publisher := range n.ListPublishers() {
		n.stopNode(publisher, syscall.SIGKILL)
	}
	n.verifyAcknowledged()
	for _, described := range n.Nodes {
		log, err := os.ReadFile(n.getLogPath(described))
		require.NoError(t, err)
		require.NotContains(t, string(log), "signed two headers")
	}
}

// At this interval, rounds are acknowledged while an update is on its way.
func TestKeyRotationRevokesNoAcknowledgedRound(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startOperatedNetwork(t, 20*time.Millisecond)
	stopLoad := n.startLoad()
	for range 3 {
		devnettest.WaitUntil(t, "the publisher key is rotated", n.tryKeyRotation)
		n.waitForAcknowledgements("the rotation")
	}
	stopLoad()
	reading, err := client.Open(n.clientFile, client.Options{})
	require.NoError(t, err)
	defer reading.Close()
	for reference := range n.acknowledged {
		requireFetch(t, reading, reference)
	}
}

// tryKeyRotation resumes publishing and returns false after the refusal that docs/procedures.md describes for
// certificates that lag by 32 rounds. At an interval of 20 ms, a delay of 640 ms on a busy machine causes it.
func (n *operatedNetwork) tryKeyRotation() bool {
	result := runCommand(n.t, "network", "update", "--network", n.operatorFile, "--rotate-publisher-key")
	if result.exitCode != 0 {
		n.t.Log(result.stderr)
		requireCommitLag(n.t, result.stderr)
		n.updateNetwork()
		n.waitForAcknowledgements("the refusal")
		return false
	}
	n.installPublisherKey()
	return true
}

// requireCommitLag fails unless refusal names a newest round that is over 32 rounds after the last commit.
func requireCommitLag(t testing.TB, refusal string) {
	const maxUncertifiedRounds = 32
	match := regexp.MustCompile(`round (\d+), the newest, descends from no recent certified round, and the last reported commit is round (\d+)`).FindStringSubmatch(refusal)
	require.NotNil(t, match, refusal)
	var newestRound, committedRound int
	_, err := fmt.Sscan(match[1]+" "+match[2], &newestRound, &committedRound)
	require.NoError(t, err)
	require.Greater(t, newestRound-committedRound, maxUncertifiedRounds, refusal)
}

func requireFetch(t *testing.T, reading *client.Client, reference string) {
	t.Helper()
	parsed, err := client.ParseReference(reference)
	require.NoError(t, err)
	require.NoError(t, reading.Fetch(t.Context(), parsed, io.Discard))
}

// sendHeader signs an empty round with key, in a high term of the launch's configuration, and gives it to a node.
func (n *operatedNetwork) sendHeader(key ed25519.PrivateKey, number round.Number) round.ID {
	file := n.loadOperatorFile()
	term := round.Term{Configuration: file.LaunchVersion, Counter: math.MaxUint64, Nonce: file.NewTermNonce(0)}
	header, err := round.HeaderFields{NetworkID: file.NetworkID, Parent: round.ID{Number: number - 1}, ReleasedAt: time.Now(), Term: term}.Sign(key)
	require.NoError(n.t, err)
	require.NoError(n.t, remote.VisitBootstrapNodes(n.t.Context(), file, func(ctx context.Context, connection remote.Connection) error {
		err := connection.Send(ctx, &wire.EquivocationEvidence{FirstHeader: header.Encode(), SecondHeader: header.Encode()})
		_, replyError := remote.DownloadConfiguration(ctx, connection, file) // Its reply shows that the header has arrived.
		return errors.Join(err, replyError)
	}))
	return header.ID
}

func TestRecoveryFromAMisusedPublisherKey(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	member := n.Nodes[3]
	leakedKey, err := identity.ReadKeyFile(getSiblingPath(n.NetworkFile, network.PublisherKeyFileName))
	require.NoError(t, err)
	n.requirePublication(1000)
	last := n.requirePublication(1000).Round.Number
	n.sendHeader(leakedKey, 1<<40)
	devnettest.WaitUntil(t, "the forged round has spread", func() bool { return waitForStatus(t, member).LatestRound == 1<<40 })

	requireFailure(t, "--base-round", "network", "update", "--network", n.operatorFile, "--rotate-publisher-key")
	n.updateNetwork("--rotate-publisher-key", "--base-round", fmt.Sprint(last), "--yes")
	next := n.requirePublication(1000).Round.Number
	require.Less(t, next, last+1000)
	forged := []round.ID{n.sendHeader(leakedKey, last-1), n.sendHeader(leakedKey, next+1)}

	n.stopNode(member, syscall.SIGKILL)
	n.startNode(member, executable)
	devnettest.WaitForAcceptance(t, member, n.requirePublication(1000).Round.Number)
	for _, described := range n.Nodes {
		require.Less(t, n.waitUntilReady(described).LatestRound, last+1000)
		for _, id := range forged {
			path := fmt.Sprintf("/v1/rounds/%d/header?header_hash=%s", id.Number, id.Hash)
			require.ErrorContains(t, described.GetClient().GetJSON(t.Context(), path, new(api.Header)), "no good copy")
		}
	}
	n.verifyAcknowledged()
}

func TestRecoveryFromAMisusedRegistryKey(t *testing.T) {
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	intruder := identity.NodeID{1}.String()
	// The directory of the nodes' network file still has the first registry key.
	requireSuccess(t, "registry", "add", intruder, "--network", n.NetworkFile, "--yes")
	devnettest.WaitUntil(t, "every node has the misused registry", func() bool {
		return !slices.ContainsFunc(n.Nodes, func(described devnet.Node) bool {
			log, _ := os.ReadFile(n.getLogPath(described))
			return !strings.Contains(string(log), "registry changed")
		})
	})
	requireFailure(t, "--keep-local-registry", "network", "update", "--network", n.operatorFile, "--rotate-registry-key")
	n.updateNetwork("--rotate-registry-key", "--keep-local-registry")
	n.requirePublication(1000)

	requireFailure(t, "does not match registry_key", "registry", "add", intruder, "--network", n.NetworkFile, "--yes")
	require.NotContains(t, requireSuccess(t, "registry", "list", "--network", n.clientFile), intruder)
	requireSuccess(t, "registry", "add", identity.NodeID{2}.String(), "--network", n.operatorFile, "--yes")
	n.requirePublication(1000)
	n.verifyAcknowledged()
}

func TestReplacementOfALostCommittee(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1000)
	n.waitUntilReady(n.Nodes[1])
	for _, described := range n.Nodes[4:] { // Four of the seven voters, and the standby.
		n.stopNode(described, syscall.SIGKILL)
	}
	n.stopNode(n.Nodes[0], syscall.SIGKILL)
	n.startNode(n.Nodes[0], executable)

	requireFailure(t, "3 of the 7 current voters answered", "network", "update", "--network", n.operatorFile, "--replace-committee", "--yes")
	require.False(t, n.Nodes[0].IsActivePublisher(t.Context()))
	n.updateNetwork(append(n.listNodeIDs(n.Nodes[4:]...), "--replace-committee", "--yes")...)
	n.requirePublication(1000)
	n.verifyAcknowledged()
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	upgraded := filepath.Join(t.TempDir(), "colonnade")
	require.NoError(t, buildExecutable(upgraded, "-ldflags", "-s -X github.com/cobalt-relay/colonnade/internal/base/version.release=v99.0.0"))
	n := startOperatedNetwork(t, time.Second)
	stopLoad := n.startLoad()
	for _, described := range slices.Backward(n.Nodes) {
		n.stopNode(described, syscall.SIGTERM)
		n.startNode(described, upgraded)
		require.Equal(t, "v99.0.0", n.waitUntilReady(described).Version)
	}
	n.waitForAcknowledgements("the upgrade")
	stopLoad()
	require.Contains(t, runCommand(t, "audit", "--network", n.clientFile).stdout, "v99.0.0")
	n.verifyAcknowledged()
}

func TestMoveOfABootstrapNodeWithOnlyItsKey(t *testing.T) {
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	moved := n.Nodes[3]
	n.requirePublication(200_000)
	require.NoError(t, moved.GetClient().Call(t.Context(), http.MethodPut, "/v1/custody", strings.NewReader(`{"group_count": 24}`), new(map[string]any)))
	n.requirePublication(1000)
	n.stopNode(moved, syscall.SIGTERM)

	keyPath := filepath.Join(moved.DataDirectory, identity.KeyFileName)
	address := devnettest.ReserveAddress(t)
	moved.DataDirectory, moved.APIURL, moved.TokenFile = t.TempDir(), "http://"+address, ""
	copyFile(t, keyPath, filepath.Join(moved.DataDirectory, identity.KeyFileName))
	requireSuccess(t, "init", "--data-dir", moved.DataDirectory, "--network", n.clientFile, "--listen-address", address, "--api-address", address)
	n.startNode(moved, executable)
	require.Len(t, n.waitUntilReady(moved).AdvertisedColumns, 24)

	key, err := identity.ReadKeyFile(keyPath)
	require.NoError(t, err)
	file, err := network.Load(n.clientFile)
	require.NoError(t, err)
	arguments := []string{"--add-bootstrap", fmt.Sprintf("%#x=%s", []byte(identity.GetPublicKey(key)), address)}
	for _, listed := range file.Bootstrap {
		arguments = append(arguments, "--remove-bootstrap", fmt.Sprintf("%#x", []byte(listed.PublicKey)))
	}
	requireFailure(t, "no bootstrap node", append([]string{"network", "update", "--network", n.operatorFile}, arguments[2:]...)...)
	n.updateNetwork(arguments...)
	n.verifyAcknowledged()
	copyFile(t, n.operatorFile, n.clientFile)
	file, err = network.Load(n.clientFile)
	require.NoError(t, err)
	require.Len(t, file.Bootstrap, 1)
	n.verifyAcknowledged()
}

func (n *operatedNetwork) requireRegistryEdit(arguments ...string) string {
	return requireSuccess(n.t, append([]string{"registry"}, append(arguments, "--yes", "--network", n.operatorFile)...)...)
}

// removeFullCustodyVoters returns a network whose reseated committee has too few columns, and the ID of the removed n.Nodes[2].
func removeFullCustodyVoters(t *testing.T) (n *operatedNetwork, lastFullNode string) {
	n = startOperatedNetwork(t, time.Second)
	n.waitForAllRecords(n.Nodes)
	n.requireRegistryEdit("committee", "--reseat")
	n.requirePublication(1000)
	n.requireRegistryEdit("remove", waitForStatus(t, n.Nodes[1]).NodeID.String())
	n.requirePublication(1001)
	lastFullNode = waitForStatus(t, n.Nodes[2]).NodeID.String()
	require.Contains(t, n.requireRegistryEdit("remove", lastFullNode), "acknowledgements stop")
	return n, lastFullNode
}

func TestReaddedFullCustodyNodeGetsASeat(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n, lastFullNode := removeFullCustodyVoters(t)
	require.NotContains(t, n.requireRegistryEdit("add", lastFullNode, "--group-count", "128"), "--reseat")
	n.requirePublication(1002)
}

func TestReaddedFullCustodyNodeThatStartsAfterTheCommandGetsASeat(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n, lastFullNode := removeFullCustodyVoters(t)
	n.stopNode(n.Nodes[2], syscall.SIGTERM)
	require.Contains(t, n.requireRegistryEdit("add", lastFullNode), "--reseat")
	n.startNode(n.Nodes[2], executable)
	waitForStatus(t, n.Nodes[2])
	committee := requireSuccess(t, "registry", "committee", "--json", "--network", n.operatorFile)
	require.Contains(t, committee, lastFullNode)
	n.requirePublication(1002)
}

func TestMemberThatStartsAfterTheRemovalOfTheLastFullCustodyVoterHasASeat(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.waitForAllRecords(n.Nodes)
	ids := n.listNodeIDs(n.Nodes[1:3]...)
	n.requireRegistryEdit("committee", "--reseat")
	n.requirePublication(1000)
	n.requireRegistryEdit("remove", ids[0])
	n.requirePublication(1001)
	n.stopNode(n.Nodes[1], syscall.SIGTERM)
	n.requireRegistryEdit("add", ids[0], "--group-count", "128")
	n.requirePublication(1002)
	require.Contains(t, n.requireRegistryEdit("remove", ids[1]), "acknowledgements stop")
	n.startNode(n.Nodes[1], executable)
	n.requirePublication(1003)
}
