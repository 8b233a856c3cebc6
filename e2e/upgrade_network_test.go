package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

// release is a version whose stored networks must upgrade.
type release struct {
	version, commit string
	// firstPort starts the ports of its nodes, which are part of their stored records.
	firstPort int
	// hasTerms implies standbys, certificates, lists, tokens, idempotency keys and configuration updates.
	hasTerms bool
	// hasCheckpoints implies that the rounds hold the idempotency keys.
	hasCheckpoints bool
	// hasUptimes is set if the stores hold the ages of their rounds. Otherwise those stay for a window from the upgrade.
	hasUptimes bool
	// canRevokeOperatorToken is set if "token revoke default" ends the active publisher's own token.
	canRevokeOperatorToken bool
	// needsLaunch is set if a new network waits for "network launch", and a custody offer for the registry's consent.
	needsLaunch bool
}

var releases = []release{
	{version: "0.2.0", commit: "0246dc9", firstPort: 7700},
	{version: "0.3.0", commit: "0c6ec55", firstPort: 7710, hasTerms: true},
	{version: "0.4.0", commit: "81e0f60", firstPort: 7720, hasTerms: true, hasCheckpoints: true},
	{version: "0.5.0", commit: "a6211bf", firstPort: 7730, hasTerms: true, hasCheckpoints: true, hasUptimes: true, canRevokeOperatorToken: true},
	{version: "0.6.0", commit: "754bae65", firstPort: 7740, hasTerms: true, hasCheckpoints: true, hasUptimes: true, canRevokeOperatorToken: true, needsLaunch: true},
}

const (
	// A stored network has a directory for each node, and these, each with a network file.
	// The members' has no updates.bin, so they must read the updates from their stores.
	operatorDirectory, publishersDirectory, membersDirectory = "operator", "publishers", "members"

	leaderName, standbyName, fullNodeName = "leader", "standby", "full"
	storedRetention                       = 5 * time.Minute
)

var storedMemberNames = []string{fullNodeName, "member-0", "member-1", "member-2"}

// storedSubmission is one request. The operator sends it if Token is empty.
type storedSubmission struct {
	Text, Namespace, Token, Key string
	Reference                   round.Reference `json:",omitzero"`
	// Certificate is the output of "colonnade certificate".
	Certificate json.RawMessage `json:",omitempty"`
	// Verdicts holds each member's verdict on the round of Reference.
	Verdicts map[string]api.Round `json:",omitempty"`
}

// storedState is what the release reported before it stopped.
type storedState struct {
	StoppedAt            time.Time
	ConfigurationVersion uint64
	AdvertisedColumns    map[string][]int
	OldestRounds         map[string]round.Number
	// Retained is in the order of acknowledgement.
	Retained        []storedSubmission
	Expired, Queued storedSubmission
	// The keys of ValidTokens are namespaces, and those of RevokedTokens descriptions.
	ValidTokens, RevokedTokens map[string]string
}

// storedNetwork is a network that a release writes, and this version then continues.
type storedNetwork struct {
	release
	storedState
	t         *testing.T
	directory string
	// startNode is one version's way to run a data directory.
	startNode func(dataDirectory string) (stop func())
	stops     map[string]func()
	// lateMember, if set, is upgraded only after the network has committed further rounds.
	lateMember string
	// isSigning is set during a command that signs an update.
	isSigning atomic.Bool
}

// newStoredNetwork waits until no other test on this host uses the ports of source.
func newStoredNetwork(t *testing.T, source release) *storedNetwork {
	devnettest.WaitUntil(t, "the ports of "+source.version+" are free", func() bool {
		lock, err := net.ListenPacket("udp", fmt.Sprintf("127.0.0.1:%d", source.firstPort+9))
		if err == nil {
			t.Cleanup(func() { lock.Close() })
		}
		return err == nil
	})
	return &storedNetwork{release: source, t: t, directory: t.TempDir(), stops: map[string]func(){}}
}

func (n *storedNetwork) getPath(elements ...string) string {
	return filepath.Join(n.directory, filepath.Join(elements...))
}

func (n *storedNetwork) getNetworkFile(directory string) string {
	return n.getPath(directory, network.FileName)
}

func (n *storedNetwork) listNodeNames() []string {
	if n.hasTerms {
		return append(slices.Clone(storedMemberNames), leaderName, standbyName)
	}
	return append(slices.Clone(storedMemberNames), leaderName)
}

func (n *storedNetwork) getAddress(name string) string {
	return fmt.Sprintf("127.0.0.1:%d", n.firstPort+slices.Index(n.listNodeNames(), name))
}

func (n *storedNetwork) getNode(name string) devnet.Node {
	return devnet.Node{Name: name, APIURL: "http://" + n.getAddress(name), DataDirectory: n.getPath(name), TokenFile: n.getPath(name, "api-token")}
}

// getAPIFlags returns the flags of an operator's command for a publisher.
func (n *storedNetwork) getAPIFlags(name string) []string {
	return []string{"--api", n.getNode(name).APIURL, "--token-file", n.getNode(name).TokenFile}
}

func (n *storedNetwork) startNodes(names ...string) {
	for _, name := range names {
		n.stops[name] = n.startNode(n.getPath(name))
		waitForStatus(n.t, n.getNode(name))
	}
}

func (n *storedNetwork) stopNodes(names ...string) {
	for _, name := range names {
		n.stops[name]()
	}
}

func (n *storedNetwork) useExecutable(path string) {
	n.startNode = func(dataDirectory string) func() {
		return startBackground(n.t, path, "node", "--data-dir", dataDirectory)
	}
}

func (n *storedNetwork) copyOperatorFiles(directory string, names ...string) {
	for _, name := range names {
		contents, err := os.ReadFile(n.getPath(operatorDirectory, name))
		require.NoError(n.t, err)
		require.NoError(n.t, os.WriteFile(n.getPath(directory, name), contents, 0o600))
	}
}

func (n *storedNetwork) readOperatorToken(name string) string {
	token, err := os.ReadFile(n.getNode(name).TokenFile)
	require.NoError(n.t, err)
	return strings.TrimSpace(string(token))
}

// submissionReply has a statusCode of 0 if no reply arrived.
type submissionReply struct {
	statusCode int
	Reference  round.Reference `json:"reference"`
	Message    string          `json:"message"`
}

func (n *storedNetwork) sendSubmission(ctx context.Context, publisher string, submission storedSubmission) (reply submissionReply) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.getNode(publisher).APIURL+"/v1/data", strings.NewReader(submission.Text))
	require.NoError(n.t, err)
	if submission.Token == "" {
		submission.Token = n.readOperatorToken(publisher)
	}
	request.Header.Set("Authorization", "Bearer "+submission.Token)
	if submission.Key != "" {
		request.Header.Set("Idempotency-Key", submission.Key)
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return submissionReply{Message: err.Error()}
	}
	defer response.Body.Close()
	reply.statusCode = response.StatusCode
	require.NoError(n.t, json.NewDecoder(response.Body).Decode(&reply))
	return reply
}

// sendUntilFinal repeats a submission after each 503, at every running publisher in turn.
func (n *storedNetwork) sendUntilFinal(submission storedSubmission, publishers ...string) (reply submissionReply) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), devnettest.Timeout)
	defer cancel()
	for index := 0; ; index++ {
		if reply = n.sendSubmission(ctx, publishers[index%len(publishers)], submission); reply.statusCode != http.StatusServiceUnavailable {
			return reply
		}
		lastMessage := reply.Message
		time.Sleep(100 * time.Millisecond)
		require.NoError(n.t, ctx.Err(), "the last reply to %q was: %s", submission.Text, lastMessage)
	}
}

func (n *storedNetwork) requireAcknowledgement(submission storedSubmission, publishers ...string) storedSubmission {
	n.t.Helper()
	reply := n.sendUntilFinal(submission, publishers...)
	require.Equal(n.t, http.StatusOK, reply.statusCode, "%q: %s", submission.Text, reply.Message)
	submission.Reference = reply.Reference
	return submission
}

// listReferences returns the references of each namespace that has a submission.
func listReferences(submissions []storedSubmission) map[string][]string {
	references := map[string][]string{}
	for _, submission := range submissions {
		references[submission.Namespace] = append(references[submission.Namespace], submission.Reference.String())
	}
	return references
}
