package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

const storedStateFileName = "expected.json"

var (
	releaseDirectory = flag.String("releases", "", "absolute path of a directory with a binary colonnade-COMMIT of each release")
	isWritingArchive = flag.Bool("write-archives", false, "let TestUpgradeOfReleasedBinaries write the missing archives in testdata/upgrade")
)

func (r release) getArchivePath() string {
	return filepath.Join("testdata", "upgrade", r.version+".tar.zst")
}

// TestUpgradeOfReleasedBinaries runs each release for a whole retention window, and then replaces its
// processes by this version's. It also writes the archives of TestUpgradeOfStoredNetworks. Add one
// for each release, and never rewrite one. Their keys and tokens are test values.
//
//	go test ./e2e -run TestUpgradeOfReleasedBinaries -args -releases DIRECTORY -write-archives
func TestUpgradeOfReleasedBinaries(t *testing.T) {
	if *releaseDirectory == "" {
		t.Skip("-releases is not set")
	}
	for _, source := range releases {
		t.Run(source.version, func(t *testing.T) {
			t.Parallel()
			run := &releaseRun{newStoredNetwork(t, source), filepath.Join(*releaseDirectory, "colonnade-"+source.commit)}
			run.writeNetwork()
			if _, err := os.Stat(source.getArchivePath()); *isWritingArchive && err != nil {
				writeArchive(t, run.directory, source.getArchivePath())
			}
			run.useExecutable(executable)
			run.checkUpgrade(leaderName)
		})
	}
}

// releaseRun operates a storedNetwork with the binary of its release.
type releaseRun struct {
	*storedNetwork
	executable string
}

func (r *releaseRun) runCommand(arguments ...string) string {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), devnettest.Timeout)
	defer cancel()
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, r.executable, arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(r.t, err, "%v\n%s%s", arguments, output, &stderr)
	return strings.TrimSpace(string(output))
}

// writeNetwork leaves a stopped network whose first rounds have expired.
func (r *releaseRun) writeNetwork() {
	r.createNetwork()
	r.useExecutable(r.executable)
	r.startNodes(append(slices.Clone(storedMemberNames), leaderName)...)
	r.runCommand("registry", "send", "--network", r.getNetworkFile(operatorDirectory))
	if r.needsLaunch {
		r.runCommand(append(r.getAPIFlags(leaderName), "network", "launch", "--yes", "--network", r.getNetworkFile(operatorDirectory))...)
	}
	r.writeExpiringRounds()
	r.publishText("This text precedes the updates.", round.DefaultNamespace)
	if r.hasTerms {
		r.publishText("This customer's token is from an expired round.", "early")
		r.changeConfiguration()
		r.publishText("This text follows the updates.", "early")
		r.changeTokensWithoutStandby()
	}
	r.publishText("This is the last acknowledged text.", round.DefaultNamespace)
	r.recordState()
	r.stopWithQueuedSubmission()
	text, err := json.MarshalIndent(r.storedState, "", "  ")
	require.NoError(r.t, err)
	require.NoError(r.t, os.WriteFile(r.getPath(storedStateFileName), text, 0o600))
}

func (r *releaseRun) createNetwork() {
	operatorFile := r.getNetworkFile(operatorDirectory)
	r.runCommand("network", "create", "--dir", r.getPath(operatorDirectory), "--scheme=sha256", "--max-blobs=2",
		"--round-interval=1s", "--retention="+storedRetention.String())
	for _, directory := range []string{publishersDirectory, membersDirectory} {
		require.NoError(r.t, os.Mkdir(r.getPath(directory), 0o700))
	}
	r.copyOperatorFiles(publishersDirectory, network.FileName, network.PublisherKeyFileName)
	r.copyOperatorFiles(membersDirectory, network.FileName)
	for _, name := range r.listNodeNames() {
		flags := []string{"--network", r.getNetworkFile(membersDirectory), "--group-count=56"}
		switch name {
		case fullNodeName:
			flags[2] = "--group-count=128"
		case leaderName, standbyName:
			flags = []string{"--network", r.getNetworkFile(publishersDirectory), "--publisher-key-file", r.getPath(publishersDirectory, network.PublisherKeyFileName)}
		}
		var created struct {
			NodeID    string `json:"node_id"`
			PublicKey string `json:"public_key"`
		}
		require.NoError(r.t, json.Unmarshal([]byte(r.runCommand(append(flags, "init", "--json", "--data-dir", r.getPath(name), "--port-mapping=false",
			"--uplink-mbit=1000", "--downlink-mbit=1000", "--listen-address", r.getAddress(name), "--api-address", r.getAddress(name))...)), &created))
		config, err := os.ReadFile(r.getPath(name, "config.toml"))
		require.NoError(r.t, err)
		config = bytes.ReplaceAll(config, []byte(r.directory), []byte(".."))
		config = bytes.ReplaceAll(config, []byte("measure_link = true"), []byte("measure_link = false"))
		require.NoError(r.t, os.WriteFile(r.getPath(name, "config.toml"), config, 0o600))
		r.runCommand("registry", "add", "--network", operatorFile, "--offline", created.NodeID)
		if r.needsLaunch && slices.Contains(storedMemberNames, name) {
			r.runCommand("registry", "consent", "--network", operatorFile, "--offline", created.NodeID, flags[2])
		}
		if slices.Contains(storedMemberNames, name) {
			r.runCommand("network", "add-bootstrap", "--network", operatorFile, "--public-key", created.PublicKey, "--address", r.getAddress(name))
		}
	}
	r.copyOperatorFiles(publishersDirectory, network.FileName)
	r.copyOperatorFiles(membersDirectory, network.FileName)
}

// makeLeaderActive restarts the standby if it has won an election.
func (r *releaseRun) makeLeaderActive() {
	devnettest.WaitUntil(r.t, "the leader has a term", func() bool {
		if r.getNode(standbyName).IsActivePublisher(r.t.Context()) {
			r.stopNodes(standbyName)
			r.makeLeaderActive()
			r.startNodes(standbyName)
		}
		return r.getNode(leaderName).IsActivePublisher(r.t.Context())
	})
}

func (r *releaseRun) writeExpiringRounds() {
	if r.hasTerms {
		r.startNodes(standbyName)
		r.makeLeaderActive()
		r.ValidTokens, r.RevokedTokens = map[string]string{}, map[string]string{}
		r.createToken("early")
		r.createToken("revoked-early")
		r.revokeToken("revoked-early")
		r.createToken("revoked-late")
		r.createToken("replaced")
	}
	r.Expired = r.requireAcknowledgement(storedSubmission{Text: "This text has expired."}, leaderName)
	time.Sleep(storedRetention)
	for _, name := range r.listNodeNames() {
		devnettest.WaitUntil(r.t, name+" has pruned the first text", func() bool {
			return waitForStatus(r.t, r.getNode(name)).OldestRound > r.Expired.Reference.Round.Number
		})
	}
}

func (r *releaseRun) createToken(name string) {
	r.ValidTokens[name] = r.runCommand(append(r.getAPIFlags(leaderName), "token", "create", name)...)
}

func (r *releaseRun) revokeToken(name string) {
	r.RevokedTokens[name] = r.ValidTokens[name]
	if name == round.DefaultNamespace {
		r.RevokedTokens[name] = r.readOperatorToken(leaderName)
	}
	delete(r.ValidTokens, name)
	r.runCommand(append(r.getAPIFlags(leaderName), "token", "revoke", name)...)
}

func (r *releaseRun) publishText(text, namespace string) {
	submission := storedSubmission{Text: text, Namespace: namespace, Token: r.ValidTokens[namespace]}
	if r.hasTerms {
		submission.Key = strings.ReplaceAll(text, " ", "-")
	}
	submission = r.requireAcknowledgement(submission, leaderName)
	if r.hasTerms {
		path := filepath.Join(r.t.TempDir(), "certificate.json")
		r.runCommand("certificate", submission.Reference.String(), "--network", r.getNetworkFile(operatorDirectory), "--output", path)
		document, err := os.ReadFile(path)
		require.NoError(r.t, err)
		submission.Certificate = document
	}
	r.Retained = append(r.Retained, submission)
}

func (r *releaseRun) changeConfiguration() {
	for _, change := range []string{"--max-blobs=3", "--rotate-publisher-key", "--rotate-registry-key"} {
		r.runCommand("network", "update", "--network", r.getNetworkFile(operatorDirectory), change)
		r.copyOperatorFiles(publishersDirectory, network.UpdatesFileName, network.PublisherKeyFileName)
		time.Sleep(5 * time.Second) // The earlier term has ended by then.
		r.makeLeaderActive()
		r.publishText("This text follows "+change+".", round.DefaultNamespace)
	}
	if r.canRevokeOperatorToken {
		r.revokeToken(round.DefaultNamespace)
		devnettest.WaitUntil(r.t, "the leader has a new token", func() bool { return r.readOperatorToken(leaderName) != r.RevokedTokens[round.DefaultNamespace] })
	}
}

// changeTokensWithoutStandby makes changes that 0.3.0 stores only on the leader's disk. So is each later idempotency key.
func (r *releaseRun) changeTokensWithoutStandby() {
	r.stopNodes(standbyName)
	r.revokeToken("revoked-late")
	r.revokeToken("replaced")
	r.createToken("replaced")
	r.createToken("late")
	r.publishText("This customer's token is unknown to the standby.", "late")
}

func (r *releaseRun) recordState() {
	r.AdvertisedColumns, r.OldestRounds = map[string][]int{}, map[string]round.Number{}
	for _, name := range storedMemberNames {
		status := waitForStatus(r.t, r.getNode(name))
		r.AdvertisedColumns[name], r.ConfigurationVersion = status.AdvertisedColumns, status.ConfigurationVersion
	}
	for index := range r.Retained {
		submission := &r.Retained[index]
		submission.Verdicts = map[string]api.Round{}
		for _, name := range storedMemberNames {
			submission.Verdicts[name] = devnettest.WaitForAcceptance(r.t, r.getNode(name), submission.Reference.Round.Number)
		}
	}
	if r.hasTerms {
		for namespace, expected := range listReferences(r.Retained) {
			require.Equal(r.t, expected, strings.Fields(r.runCommand("list", "--namespace", namespace, "--network", r.getNetworkFile(operatorDirectory))))
		}
	}
}

// stopWithQueuedSubmission stops the leader between the upload of a submission and the next release.
func (r *releaseRun) stopWithQueuedSubmission() {
	r.Queued = storedSubmission{Text: "This text was in the leader's queue.", Namespace: round.DefaultNamespace}
	if r.hasTerms {
		r.Queued.Key = "queued"
	}
	leader := r.getNode(leaderName)
	lastRound := waitForStatus(r.t, leader).LatestRound + 2
	devnettest.WaitForAcceptance(r.t, leader, lastRound)
	ctx, cancel := context.WithTimeout(r.t.Context(), 300*time.Millisecond)
	defer cancel()
	require.NotEqual(r.t, http.StatusOK, r.sendSubmission(ctx, leaderName, r.Queued).statusCode)
	require.EqualValues(r.t, len(r.Queued.Text), waitForStatus(r.t, leader).QueuedBytes)
	r.stopNodes(leaderName)
	require.Equal(r.t, lastRound, waitForStatus(r.t, r.getNode(fullNodeName)).LatestRound, "the queued text was released")
	for _, name := range storedMemberNames {
		r.OldestRounds[name] = waitForStatus(r.t, r.getNode(name)).OldestRound
	}
	r.stopNodes(storedMemberNames...)
	r.StoppedAt = time.Now()
}
