package e2e

import (
	"errors"
	"flag"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

var earlierExecutables = flag.String("earlier-executables", "", "comma-separated absolute paths of the binaries of releases 0.3.0 to 0.5.0, for the upgrade of their tokens")

func readTokenFile(t *testing.T, path string) string {
	secret, err := api.ReadToken(path)
	require.NoError(t, err)
	return secret
}

// requireTokens publishes with each secret until the publisher gives a final answer, which is 401 unless isValid has it.
func requireTokens(t *testing.T, publisher devnet.Node, isValid map[string]bool) {
	t.Helper()
	for secret, expected := range isValid {
		var err error
		var refusal *client.APIError
		devnettest.WaitUntil(t, "the publisher accepts or refuses a token", func() bool {
			_, err = client.Publisher{URL: publisher.APIURL, Token: secret}.Publish(t.Context(), strings.NewReader(secret))
			if errors.Is(err, client.ErrReducedDurability) {
				err = nil
			}
			return err == nil || errors.As(err, &refusal) && refusal.StatusCode == http.StatusUnauthorized
		})
		require.Equal(t, expected, err == nil, "%s: %v", secret, err)
	}
}

func runTokenCommand(t *testing.T, publisher devnet.Node, arguments ...string) string {
	t.Helper()
	return requireSuccess(t, append([]string{"token", "--api", publisher.APIURL, "--token-file", publisher.TokenFile}, arguments...)...)
}

func (n *operatedNetwork) waitForProblem(described devnet.Node, kind health.Kind) {
	n.t.Helper()
	devnettest.WaitUntil(n.t, described.Name+" reports "+string(kind.Code), func() bool {
		return slices.ContainsFunc(waitForStatus(n.t, described).Problems, func(problem health.Problem) bool { return problem.Code == kind.Code })
	})
}

func TestLostOperatorTokenIsResetAndALostLogIsDiscarded(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	n.requirePublication(1)
	publisher, standby := n.Nodes[0], n.ListPublishers()[1]
	n.stopNode(standby, syscall.SIGKILL)
	lost, customer := readTokenFile(t, publisher.TokenFile), runTokenCommand(t, publisher, "create", "rollup")

	n.updateNetwork("--reset-operator-token")
	reset := readTokenFile(t, getSiblingPath(n.operatorFile, "operator-token"))
	n.waitForConfiguration(publisher)
	requireTokens(t, publisher, map[string]bool{reset: true, customer: true})
	requireTokens(t, publisher, map[string]bool{lost: false})
	require.Equal(t, reset, readTokenFile(t, publisher.TokenFile))

	running := slices.DeleteFunc(slices.Clone(n.Nodes), func(described devnet.Node) bool { return described.Name == standby.Name })
	for _, described := range running {
		n.stopNode(described, syscall.SIGKILL)
		require.NoError(t, os.RemoveAll(filepath.Join(described.DataDirectory, node.StoreDirectoryName, "state", "token-log")))
	}
	require.NoError(t, os.Remove(publisher.TokenFile))
	for _, described := range running {
		n.startNode(described, executable)
	}
	n.waitForProblem(publisher, health.TokenLogMissing)
	discarded := readTokenFile(t, publisher.TokenFile)
	n.updateNetwork("--rotate-publisher-key", "--discard-tokens")
	requireTokens(t, publisher, map[string]bool{discarded: false})
	requireTokens(t, publisher, map[string]bool{readTokenFile(t, publisher.TokenFile): true, reset: false, lost: false, customer: false})
	n.verifyAcknowledged()
}

// earlierNetwork is a stopped network that an earlier release has run.
type earlierNetwork struct {
	*operatedNetwork
	leader, standby devnet.Node
	// valid and revoked are customers' secrets. revokedOperator is empty if the release cannot revoke the operator's token.
	valid, revoked, revokedOperator string
}

func createEarlierNetwork(t *testing.T, binary string) *earlierNetwork {
	directory := t.TempDir()
	stop := startBackground(t, binary, "devnet", "--dir", directory, "--members=4", "--full=1", "--standby", "--scheme=sha256", "--round-interval=1s", "--blobs=0")
	n := &earlierNetwork{operatedNetwork: &operatedNetwork{Manifest: waitForManifest(t, directory), t: t, processes: map[string]*exec.Cmd{}}}
	n.leader, n.standby = n.ListPublishers()[0], n.ListPublishers()[1]
	if n.waitForActivePublisher().Name != n.leader.Name {
		n.leader, n.standby = n.standby, n.leader
	}
	n.valid, n.revoked = runTokenCommand(t, n.leader, "create", "valid"), runTokenCommand(t, n.leader, "create", "revoked")
	requireTokens(t, n.leader, map[string]bool{n.valid: true, n.revoked: true})
	runTokenCommand(t, n.leader, "revoke", "revoked")
	shared := readTokenFile(t, n.leader.TokenFile)
	if runCommand(t, "token", "revoke", "default", "--api", n.leader.APIURL, "--token-file", n.leader.TokenFile).exitCode == 0 {
		n.revokedOperator = shared
	}
	requireTokens(t, n.leader, map[string]bool{n.valid: true, n.revoked: false})
	time.Sleep(3 * time.Second) // The standby reads the last rounds, and the leader records its own token.
	stop()
	if readTokenFile(t, n.leader.TokenFile) == n.revokedOperator { // Release 0.4.0 leaves the replacement to the operator.
		require.NoError(t, os.Remove(n.leader.TokenFile))
		for _, described := range n.Nodes {
			if described.Name != n.standby.Name {
				n.startNode(described, binary)
			}
		}
		waitForStatus(t, n.leader)
		requireTokens(t, n.leader, map[string]bool{readTokenFile(t, n.leader.TokenFile): true})
		for _, described := range n.Nodes {
			n.stopNode(described, syscall.SIGTERM)
		}
	}
	t.Cleanup(func() {
		for _, described := range n.Nodes {
			n.stopNode(described, syscall.SIGKILL)
		}
		for _, described := range n.ListPublishers() {
			if log, _ := os.ReadFile(n.getLogPath(described)); t.Failed() {
				t.Logf("%s:\n%s", described.Name, log[max(0, len(log)-4000):])
			}
		}
	})
	for _, described := range n.Nodes {
		if described.Role != node.RolePublisher {
			n.startNode(described, executable)
		}
	}
	return n
}

// requireUpgraded checks the customers' tokens, and that operator is the operator's.
func (n *earlierNetwork) requireUpgraded(publisher devnet.Node, operator string) {
	expected := map[string]bool{n.valid: true, n.revoked: false, operator: true}
	if n.revokedOperator != "" {
		expected[n.revokedOperator] = false
	}
	requireTokens(n.t, publisher, expected)
}

// startLeader also confirms the import after release 0.3.0, whose standby may have had a revocation that its leader lacked.
func (n *earlierNetwork) startLeader() {
	n.startNode(n.leader, executable)
	devnettest.WaitUntil(n.t, "the tokens are imported", func() bool {
		status := waitForStatus(n.t, n.leader)
		for _, problem := range status.Problems {
			if problem.Code == health.TokenImportUnconfirmed.Code {
				require.Contains(n.t, problem.Message, "may have revocations")
				require.Empty(n.t, n.revokedOperator, "only release 0.3.0 needs a confirmation")
				runTokenCommand(n.t, n.leader, "confirm")
			}
		}
		return status.Publisher.IsReady
	})
}

func TestUpgradeKeepsTheTokensOfAnEarlierRelease(t *testing.T) {
	if *earlierExecutables == "" {
		t.Skip("it needs -earlier-executables")
	}
	scenarios := map[string]func(*testing.T, *earlierNetwork){
		"standby starts first": func(t *testing.T, n *earlierNetwork) {
			operator := readTokenFile(t, n.leader.TokenFile)
			n.startNode(n.standby, executable)
			n.waitForProblem(n.standby, health.TokenImportUnconfirmed)
			n.startLeader()
			n.requireUpgraded(n.leader, operator)
			n.stopNode(n.leader, syscall.SIGKILL)
			n.requireUpgraded(n.standby, operator)
			require.Equal(t, operator, readTokenFile(t, n.standby.TokenFile))
		},
		"leader is lost": func(t *testing.T, n *earlierNetwork) {
			n.startNode(n.standby, executable)
			n.waitForProblem(n.standby, health.TokenImportUnconfirmed)
			require.Regexp(t, `revoked +revoked.*\nvalid +valid`, runTokenCommand(t, n.standby, "list"))
			runTokenCommand(t, n.standby, "confirm")
			n.requireUpgraded(n.standby, readTokenFile(t, n.standby.TokenFile))
		},
		"leader has no store and a revoked token file": func(t *testing.T, n *earlierNetwork) {
			if n.revokedOperator == "" {
				t.Skip("the release has no tokens in its rounds")
			}
			require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(n.leader.DataDirectory, node.StoreDirectoryName)), api.WriteToken(n.leader.TokenFile, n.revokedOperator)))
			n.startLeader()
			n.requireUpgraded(n.leader, readTokenFile(t, n.leader.TokenFile))
			require.NotEqual(t, n.revokedOperator, readTokenFile(t, n.leader.TokenFile))
		},
	}
	for binary := range strings.SplitSeq(*earlierExecutables, ",") {
		for name, scenario := range scenarios {
			t.Run(filepath.Base(binary)+"/"+name, func(t *testing.T) {
				t.Parallel()
				scenario(t, createEarlierNetwork(t, binary))
			})
		}
	}
}
