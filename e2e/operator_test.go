package e2e

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

// operatedNetwork is a network of processes with a standby. The operator, the
// nodes and the client have separate copies of the network file, so the others can
// learn the operator's changes only through the network.
type operatedNetwork struct {
	devnet.Manifest
	t                        *testing.T
	operatorFile, clientFile string
	processes                map[string]*exec.Cmd

	mutex sync.Mutex
	// acknowledged maps each acknowledged reference to its data.
	acknowledged map[string][]byte
}

var acceptanceLine = regexp.MustCompile(`.*msg="round accepted".*\n`)

func copyFile(t *testing.T, source, destination string) {
	content, err := os.ReadFile(source)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(destination, content, 0o600))
}

func getSiblingPath(path, name string) string { return filepath.Join(filepath.Dir(path), name) }

func startOperatedNetwork(t *testing.T, interval time.Duration) *operatedNetwork {
	return createOperatedNetwork(t, interval).startAndLaunch()
}

func (n *operatedNetwork) startAndLaunch() *operatedNetwork {
	for _, described := range n.Nodes {
		n.startNode(described, executable)
	}
	launchNetwork(n.t, n.operatorFile, n.Nodes[0])
	return n
}

// createOperatedNetwork starts no node.
func createOperatedNetwork(t *testing.T, interval time.Duration) *operatedNetwork {
	return createExpiringNetwork(t, interval, 0)
}

// createExpiringNetwork is createOperatedNetwork with a retention window. Zero means the default.
func createExpiringNetwork(t *testing.T, interval, retention time.Duration) *operatedNetwork {
	layout := devnet.Layout{MemberCount: 5, FullCount: 2, HasStandby: true, Scheme: "sha256", Interval: interval, Retention: retention, MaxRows: 2}
	n := &operatedNetwork{
		Manifest: devnettest.CreateLayout(t, layout).Manifest, t: t, processes: map[string]*exec.Cmd{}, acknowledged: map[string][]byte{},
		operatorFile: filepath.Join(t.TempDir(), network.FileName), clientFile: filepath.Join(t.TempDir(), network.FileName),
	}
	copyFile(t, n.NetworkFile, n.clientFile)
	for _, name := range []string{network.FileName, network.RegistryKeyFileName, network.RegistryFileName} {
		copyFile(t, getSiblingPath(n.NetworkFile, name), getSiblingPath(n.operatorFile, name))
	}
	t.Cleanup(func() {
		for _, described := range n.Nodes {
			n.stopNode(described, syscall.SIGKILL)
			log, _ := os.ReadFile(n.getLogPath(described))
			assert.NotContains(t, string(log), "member banned", described.Name)
			assert.NotContains(t, string(log), "panic", described.Name)
			if t.Failed() {
				log = acceptanceLine.ReplaceAll(log, nil)
				t.Logf("%s:\n%s", described.Name, log[max(0, len(log)-4000):])
			}
		}
	})
	return n
}

// loadOperatorFile returns the network file with the updates of the operator's directory.
func (n *operatedNetwork) loadOperatorFile() *network.File {
	file, err := network.Load(n.operatorFile)
	require.NoError(n.t, err)
	return file
}

// waitForConfiguration waits until nodes have the last update of the operator's directory.
func (n *operatedNetwork) waitForConfiguration(nodes ...devnet.Node) {
	version := n.loadOperatorFile().GetConfigurationVersion()
	for _, described := range nodes {
		devnettest.WaitUntil(n.t, described.Name+" has the last update", func() bool { return waitForStatus(n.t, described).ConfigurationVersion == version })
	}
}

func (n *operatedNetwork) getLogPath(described devnet.Node) string {
	return getSiblingPath(n.NetworkFile, described.Name+".log")
}

func (n *operatedNetwork) startNode(described devnet.Node, binary string) {
	log, err := os.OpenFile(n.getLogPath(described), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(n.t, err)
	defer log.Close()
	command := exec.Command(binary, "node", "--data-dir", described.DataDirectory)
	command.Stdout, command.Stderr = log, log
	require.NoError(n.t, command.Start())
	n.processes[described.Name] = command
}

func (n *operatedNetwork) stopNode(described devnet.Node, signal syscall.Signal) {
	if command := n.processes[described.Name]; command != nil {
		delete(n.processes, described.Name)
		assert.NoError(n.t, command.Process.Signal(signal))
		assert.Equal(n.t, signal == syscall.SIGTERM, command.Wait() == nil, "exit status of %s", described.Name)
	}
}

func (n *operatedNetwork) waitForActivePublisher() (active devnet.Node) {
	devnettest.WaitUntil(n.t, "a publisher has a term", func() bool {
		return slices.ContainsFunc(n.ListPublishers(), func(described devnet.Node) bool {
			active = described
			return described.IsActivePublisher(n.t.Context())
		})
	})
	return active
}

func (n *operatedNetwork) waitForAllRecords(nodes []devnet.Node) {
	for _, described := range nodes {
		devnettest.WaitUntil(n.t, described.Name+" has every record", func() bool { return waitForStatus(n.t, described).DirectoryRecordCount == len(n.Nodes) })
	}
}

// waitUntilReady waits until a node has confirmed its record and stores all that it advertises.
func (n *operatedNetwork) waitUntilReady(described devnet.Node) (status node.Status) {
	defer func() {
		if n.t.Failed() {
			n.t.Logf("last status of %s: %+v", described.Name, status)
		}
	}()
	devnettest.WaitUntil(n.t, described.Name+" has its columns", func() bool {
		status = waitForStatus(n.t, described)
		return !status.IsCustodyProvisional && status.MissingColumnCount == 0
	})
	return status
}

// publishData publishes byteCount random bytes and records the acknowledgement.
func (n *operatedNetwork) publishData(ctx context.Context, random *rand.ChaCha8, byteCount int) (round.Reference, error) {
	data := make([]byte, byteCount)
	_, _ = random.Read(data) // It never fails.
	token, err := os.ReadFile(n.Nodes[0].TokenFile)
	if err != nil {
		return round.Reference{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, devnettest.Timeout)
	defer cancel()
	urls := n.ListPublisherURLs()
	publisher := client.Publisher{URL: urls[0], StandbyURLs: urls[1:], FailoverTimeout: devnettest.Timeout, Token: strings.TrimSpace(string(token))}
	reference, err := publisher.Publish(ctx, bytes.NewReader(data))
	if err != nil && !errors.Is(err, client.ErrReducedDurability) {
		return round.Reference{}, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.acknowledged[reference.String()] = data
	return round.ParseReference(reference.String())
}

func (n *operatedNetwork) requirePublication(byteCount int) round.Reference {
	n.t.Helper()
	reference, err := n.publishData(n.t.Context(), rand.NewChaCha8([32]byte{1: byte(n.countAcknowledged() + 1)}), byteCount)
	require.NoError(n.t, err)
	return reference
}

// startLoad has three customers publish without a pause. No submission may fail.
func (n *operatedNetwork) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var customers sync.WaitGroup
	for index, byteCount := range []int{1000, 40_000, 200_000} {
		customers.Go(func() {
			for random := rand.NewChaCha8([32]byte{byte(index)}); ; {
				if _, err := n.publishData(ctx, random, byteCount); ctx.Err() != nil || !assert.NoError(n.t, err) {
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		customers.Wait()
	}
	n.t.Cleanup(stop)
	n.waitForAcknowledgements("the start")
	return stop
}

func (n *operatedNetwork) countAcknowledged() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.acknowledged)
}

// waitForAcknowledgements waits for more than can have been in flight at event.
func (n *operatedNetwork) waitForAcknowledgements(event string) {
	n.t.Helper()
	expected, startedAt := n.countAcknowledged()+4, time.Now()
	devnettest.WaitUntil(n.t, "submissions are acknowledged after "+event, func() bool { return n.countAcknowledged() >= expected })
	n.t.Logf("4 acknowledgements took %s after %s", time.Since(startedAt).Round(time.Millisecond), event)
}

func (n *operatedNetwork) updateNetwork(arguments ...string) {
	n.t.Helper()
	startedAt := time.Now()
	requireSuccess(n.t, append([]string{"network", "update", "--network", n.operatorFile}, arguments...)...)
	n.t.Logf("network update %.40s took %s", arguments, time.Since(startedAt).Round(time.Millisecond))
	if slices.Contains(arguments, "--rotate-publisher-key") {
		n.installPublisherKey()
	}
}

func (n *operatedNetwork) installPublisherKey() {
	copyFile(n.t, getSiblingPath(n.operatorFile, network.PublisherKeyFileName), getSiblingPath(n.NetworkFile, network.PublisherKeyFileName))
}

func requireFailure(t *testing.T, expectedMessage string, arguments ...string) {
	t.Helper()
	result := runCommand(t, arguments...)
	require.Equal(t, 1, result.exitCode, "%v\n%s%s", arguments, result.stdout, result.stderr)
	require.Contains(t, result.stderr, expectedMessage)
}

// verifyAcknowledged fetches every acknowledged reference and verifies its
// certificates, each with a new client that has only the original network file.
func (n *operatedNetwork) verifyAcknowledged() {
	n.t.Helper()
	output := filepath.Join(n.t.TempDir(), "output")
	for reference, expected := range n.acknowledged {
		requireSuccess(n.t, "fetch", reference, "--network", n.clientFile, "--output", output)
		fetched, err := os.ReadFile(output)
		require.NoError(n.t, err)
		require.True(n.t, bytes.Equal(expected, fetched), reference)
		requireSuccess(n.t, "certificate", reference, "--network", n.clientFile, "--output", output)
		requireSuccess(n.t, "verify", output, "--network", n.clientFile)
	}
	n.t.Logf("verified %d references", len(n.acknowledged))
	require.NoFileExists(n.t, getSiblingPath(n.clientFile, network.UpdatesFileName))
}
