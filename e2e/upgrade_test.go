package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// TestUpgradeOfStoredNetworks continues the networks that TestUpgradeOfReleasedBinaries has archived.
func TestUpgradeOfStoredNetworks(t *testing.T) {
	t.Parallel()
	for _, source := range releases {
		t.Run(source.version, func(t *testing.T) {
			t.Parallel()
			t.Run("leader first", func(t *testing.T) { extractNetwork(t, source).checkUpgrade(leaderName) })
			if source.hasTerms {
				t.Run("standby first", func(t *testing.T) {
					longtest.SkipUnlessEnabled(t)
					extractNetwork(t, source).checkUpgrade(standbyName)
				})
			}
			if source == releases[len(releases)-1] {
				t.Run("late voter", func(t *testing.T) {
					longtest.SkipUnlessEnabled(t)
					n := extractNetwork(t, source)
					n.lateMember = storedMemberNames[len(storedMemberNames)-1]
					n.checkUpgrade(leaderName)
				})
			}
		})
	}
}

// extractNetwork runs the nodes in this process, so that their clocks can continue from the time of the archive.
func extractNetwork(t *testing.T, source release) *storedNetwork {
	n := newStoredNetwork(t, source)
	disk := extractArchive(t, source.getArchivePath(), n.directory)
	text, err := os.ReadFile(n.getPath(storedStateFileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &n.storedState))
	clockOffset := time.Until(n.StoppedAt.Add(10 * time.Second))
	n.startNode = func(dataDirectory string) func() {
		config, err := node.LoadConfig(dataDirectory)
		require.NoError(t, err)
		isBootstrapNode := slices.Contains(storedMemberNames, filepath.Base(dataDirectory))
		getTime := func() time.Time {
			if isBootstrapNode && n.isSigning.Load() { // The command refuses unless their clocks agree with the host's.
				return time.Now()
			}
			return time.Now().Add(clockOffset)
		}
		_, stop := devnettest.StartNode(t, node.Options{
			DataDirectory: dataDirectory, Config: config, FS: disk, Now: getTime,
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", filepath.Base(dataDirectory)),
		})
		return stop
	}
	return n
}

// checkUpgrade starts this version on the stopped network, with firstPublisher before the other.
func (n *storedNetwork) checkUpgrade(firstPublisher string) {
	n.checkSavedCertificates()
	earlyMembers := slices.DeleteFunc(slices.Clone(storedMemberNames), func(name string) bool { return name == n.lateMember })
	n.startNodes(earlyMembers...)
	n.checkVerdicts(earlyMembers...)
	n.checkReads(n.Retained)

	n.startNodes(firstPublisher)
	if firstPublisher == standbyName {
		n.checkStandbyWithoutLeader()
		n.startNodes(leaderName)
	}
	if !n.hasTerms {
		n.signUpdate(append(n.getAPIFlags(leaderName), "network", "launch", "--yes", "--network", n.getNetworkFile(operatorDirectory))...)
	}
	if n.hasTerms && !n.hasCheckpoints {
		n.confirmTokenImport()
	}
	published := n.checkQueuedSubmission(firstPublisher)
	if n.hasTerms && firstPublisher == leaderName {
		n.startNodes(standbyName)
	}
	published = append(published, n.checkTokens("after the upgrade")...)
	if n.lateMember != "" {
		n.startNodes(n.lateMember)
		n.checkVerdicts(n.lateMember)
	}
	if !n.hasCheckpoints && n.waitForActivePublisher() == standbyName {
		n.checkRetriesWithoutKeys(n.t.Context(), standbyName)
		n.stopNodes(standbyName)
		n.waitForActivePublisher()
		n.startNodes(standbyName)
	}
	n.checkRetries(slices.Concat(n.Retained, published))
	n.checkLists(slices.Concat(n.Retained, published))
	n.checkOperatorCommands()
	n.checkPruning()

	// The migrated state must outlast a restart, and the loss of the disk that it came from.
	n.stopNodes(n.listNodeNames()...)
	require.NoError(n.t, os.RemoveAll(n.getPath(leaderName, node.StoreDirectoryName)))
	require.NoError(n.t, os.RemoveAll(n.getPath(leaderName, "publisher")))
	n.startNodes(append(slices.Clone(storedMemberNames), leaderName)...)
	published = append(published, n.checkTokens("after a restart")...)
	n.checkRetries(published)
	if n.hasCheckpoints {
		n.checkRetries(n.Retained)
	} else if n.hasTerms {
		n.checkRetriesWithoutKeys(n.t.Context(), leaderName)
	}
	if n.hasTerms {
		n.startNodes(standbyName)
	}
	n.checkVerdicts(storedMemberNames...)
	n.checkReads(slices.Concat(n.Retained, published))
	n.checkLists(slices.Concat(n.Retained, published))
	requireSuccess(n.t, "audit", "--all-rounds", "--network", n.getNetworkFile(operatorDirectory))
}

func (n *storedNetwork) signUpdate(arguments ...string) {
	n.isSigning.Store(true)
	defer n.isSigning.Store(false)
	requireSuccess(n.t, arguments...)
}

func (n *storedNetwork) waitForActivePublisher() (active string) {
	devnettest.WaitUntil(n.t, "a publisher has a term", func() bool {
		for _, active = range n.listNodeNames()[len(storedMemberNames):] {
			if n.getNode(active).IsActivePublisher(n.t.Context()) {
				return true
			}
		}
		return false
	})
	return active
}

// confirmTokenImport takes the operator's step after a release that kept revocations only on the publishers' disks.
func (n *storedNetwork) confirmTokenImport() {
	devnettest.WaitUntil(n.t, "the leader's tokens are confirmed", func() bool {
		return health.HasProblem(waitForStatus(n.t, n.getNode(leaderName)).Problems, "token_import_unconfirmed") &&
			runCommand(n.t, append(n.getAPIFlags(leaderName), "token", "confirm")...).exitCode == 0
	})
}

func (n *storedNetwork) checkSavedCertificates() {
	for _, submission := range n.Retained {
		if n.hasTerms {
			// The certificates of 0.3.0 have no index.
			requireSuccess(n.t, "verify", writeInputFile(n.t, submission.Certificate), "--offline", "--rounds-only", "--network", n.getNetworkFile(operatorDirectory))
		}
	}
}

func (n *storedNetwork) checkVerdicts(names ...string) {
	for _, name := range names {
		status := waitForStatus(n.t, n.getNode(name))
		require.Equal(n.t, n.AdvertisedColumns[name], status.AdvertisedColumns, name)
		require.GreaterOrEqual(n.t, status.ConfigurationVersion, n.ConfigurationVersion, name)
		for _, submission := range n.Retained {
			expected := submission.Verdicts[name]
			verdict, err := n.getNode(name).GetClient().GetRound(n.t.Context(), expected.Round)
			require.NoError(n.t, err, name)
			expected.SampledAt, expected.IsCatchUp = verdict.SampledAt, verdict.IsCatchUp // Those are not stored.
			require.Equal(n.t, expected, verdict, name)
		}
		_, err := n.getNode(name).GetClient().GetRound(n.t.Context(), n.Expired.Reference.Round.Number)
		require.ErrorContains(n.t, err, "expired", name)
	}
}

// checkReads uses a client without updates.bin.
func (n *storedNetwork) checkReads(submissions []storedSubmission) {
	networkFile := n.getNetworkFile(membersDirectory)
	for _, submission := range submissions {
		require.Equal(n.t, submission.Text, requireSuccess(n.t, "fetch", submission.Reference.String(), "--network", networkFile, "--output=-"))
	}
	for _, submission := range n.selectCertified(submissions) {
		path := filepath.Join(n.t.TempDir(), "certificate.json")
		requireSuccess(n.t, "certificate", submission.Reference.String(), "--network", networkFile, "--output", path)
		requireSuccess(n.t, "verify", path, "--offline", "--network", networkFile)
	}
}

func (n *storedNetwork) checkLists(submissions []storedSubmission) {
	var lists sync.WaitGroup
	for namespace, expected := range listReferences(n.selectCertified(submissions)) {
		lists.Go(func() {
			result := runCommand(n.t, "list", "--namespace", namespace, "--network", n.getNetworkFile(membersDirectory))
			assert.Zero(n.t, result.exitCode, result.stderr)
			assert.Equal(n.t, expected, strings.Fields(result.stdout), namespace)
		})
	}
	lists.Wait()
}

// selectCertified leaves out the rounds without a term, which have no index and no certificate. submissions starts with Retained.
func (n *storedNetwork) selectCertified(submissions []storedSubmission) []storedSubmission {
	if n.hasTerms {
		return submissions
	}
	return submissions[len(n.Retained):]
}

// checkStandbyWithoutLeader lets the standby wait for the leader's disk, but not answer wrongly.
func (n *storedNetwork) checkStandbyWithoutLeader() {
	ctx, cancel := context.WithTimeout(n.t.Context(), 6*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		for description, token := range n.RevokedTokens {
			reply := n.sendSubmission(ctx, standbyName, storedSubmission{Text: "This token is revoked.", Token: token})
			require.NotEqual(n.t, http.StatusOK, reply.statusCode, "token %q", description)
		}
		n.checkRetriesWithoutKeys(ctx, standbyName)
	}
}

// checkRetriesWithoutKeys lets a publisher that may lack the keys of Retained postpone their retries, but not publish them again.
func (n *storedNetwork) checkRetriesWithoutKeys(ctx context.Context, publisher string) {
	for _, submission := range n.Retained {
		if submission.Token == "" && n.version >= "0.6.0" { // The network has one operator's token, which the standby's file lacks.
			submission.Token = n.readOperatorToken(leaderName)
		}
		if reply := n.sendSubmission(ctx, publisher, submission); reply.statusCode == http.StatusOK {
			require.Equal(n.t, submission.Reference, reply.Reference, submission.Text)
		} else if ctx.Err() == nil {
			require.Equal(n.t, http.StatusServiceUnavailable, reply.statusCode, "%q: %s", submission.Text, reply.Message)
		}
	}
}

// checkQueuedSubmission requires the leader to publish its queue unasked, unless the standby has replaced it.
func (n *storedNetwork) checkQueuedSubmission(firstPublisher string) []storedSubmission {
	if firstPublisher == standbyName {
		return []storedSubmission{n.requireAcknowledgement(n.Queued, standbyName, leaderName)}
	}
	queued := n.Queued
	devnettest.WaitUntil(n.t, "the queued text is listed", func() bool {
		for _, line := range strings.Fields(runCommand(n.t, "list", "--namespace", queued.Namespace, "--network", n.getNetworkFile(operatorDirectory)).stdout) {
			require.NoError(n.t, queued.Reference.UnmarshalText([]byte(line)))
			if queued.Reference.Digest == sha256.Sum256([]byte(queued.Text)) {
				return true
			}
		}
		time.Sleep(250 * time.Millisecond)
		return false
	})
	return []storedSubmission{queued}
}

// checkTokens publishes with the operator's token and with each valid one.
func (n *storedNetwork) checkTokens(stage string) (published []storedSubmission) {
	active := n.waitForActivePublisher()
	for _, namespace := range append(slices.Sorted(maps.Keys(n.ValidTokens)), round.DefaultNamespace) {
		submission := storedSubmission{Text: "This is " + namespace + " " + stage + ".", Namespace: namespace, Token: n.ValidTokens[namespace]}
		submission.Key = strings.ReplaceAll(submission.Text, " ", "-")
		published = append(published, n.requireAcknowledgement(submission, active))
	}
	for description, token := range n.RevokedTokens {
		reply := n.sendUntilFinal(storedSubmission{Text: "This token is revoked.", Token: token}, active)
		require.Equal(n.t, http.StatusUnauthorized, reply.statusCode, "token %q %s: %s", description, stage, reply.Message)
	}
	return published
}

func (n *storedNetwork) checkRetries(submissions []storedSubmission) {
	active := n.waitForActivePublisher()
	for _, submission := range submissions {
		if submission.Key != "" && submission.Token == n.ValidTokens[submission.Namespace] {
			require.Equal(n.t, submission.Reference, n.requireAcknowledgement(submission, active).Reference, submission.Text)
		}
	}
}

// checkOperatorCommands changes the stored token table and registry, and rotates both keys.
func (n *storedNetwork) checkOperatorCommands() {
	operatorFile, flags := n.getNetworkFile(operatorDirectory), n.getAPIFlags(n.waitForActivePublisher())
	if n.hasTerms {
		requireSuccess(n.t, append(flags, "token", "revoke", "replaced")...)
		n.RevokedTokens["replaced again"] = n.ValidTokens["replaced"]
		delete(n.ValidTokens, "replaced")
	}
	requireSuccess(n.t, "registry", "add", "--network", operatorFile, "--stake=1", waitForStatus(n.t, n.getNode(fullNodeName)).NodeID.String())
	earlierVersion := waitForStatus(n.t, n.getNode(fullNodeName)).ConfigurationVersion
	rotation := []string{"network", "update", "--network", operatorFile, "--rotate-publisher-key", "--rotate-registry-key"}
	if n.version <= "0.5.0" { // No node knows the committees of the rounds that expired before the upgrade.
		rotation = append(rotation, "--yes", fmt.Sprint("--discard-certificates-through=", waitForStatus(n.t, n.getNode(fullNodeName)).OldestRound-1))
	}
	n.signUpdate(rotation...)
	n.copyOperatorFiles(publishersDirectory, network.UpdatesFileName, network.PublisherKeyFileName)
	n.checkSavedCertificates()
	for _, name := range n.listNodeNames() {
		devnettest.WaitUntil(n.t, name+" has the update", func() bool { return waitForStatus(n.t, n.getNode(name)).ConfigurationVersion > earlierVersion })
	}
}

// checkPruning requires that the stored rounds of known age keep expiring, and none before its time.
func (n *storedNetwork) checkPruning() {
	for _, name := range storedMemberNames {
		described := n.getNode(name)
		var status node.Status
		devnettest.WaitUntil(n.t, name+" prunes further rounds", func() bool {
			status = waitForStatus(n.t, described)
			return status.OldestRound > n.OldestRounds[name] || !n.hasUptimes
		})
		var oldest, newest api.Round
		devnettest.WaitUntil(n.t, name+" reports its oldest and newest rounds", func() bool {
			status = waitForStatus(n.t, described)
			oldest, _ = described.GetClient().GetRound(n.t.Context(), status.OldestRound)
			newest, _ = described.GetClient().GetRound(n.t.Context(), status.LatestRound)
			return oldest.HeaderHash != round.Hash{} && newest.HeaderHash != round.Hash{}
		})
		// The newest round may be an interval old, and the newest pruned one is an interval older than oldest.
		const tolerance = 5 * time.Second
		require.Greater(n.t, time.Time(newest.ReleasedAt).Sub(time.Time(oldest.ReleasedAt)), storedRetention-tolerance, name)
	}
	requireFailure(n.t, "expired", "fetch", n.Expired.Reference.String(), "--network", n.getNetworkFile(membersDirectory), "--output=-")
}
