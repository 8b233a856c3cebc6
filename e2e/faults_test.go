package e2e

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

var (
	faultSeed       = flag.Uint64("fault-seed", 1, "seed of the data, the clients' choices and the extra steps of the recorded fault test")
	extraFaultCount = flag.Int("extra-faults", 0, "number of random steps that follow the fixed ones in the recorded fault test")
)

// faultRun applies faults and the procedures of docs/procedures.md while a recorder's clients run.
type faultRun struct {
	*operatedNetwork
	recorder        *recorder
	backupDirectory string
	// revokedOperatorTokens has the publishers' former tokens.
	revokedOperatorTokens []string
}

type faultStep struct {
	name  string
	apply func(*faultRun)
}

// Each step ends with all nodes running. The backup precedes the revocation, so that the restore brings old tokens back.
var faultSteps = []faultStep{
	{"a backup", (*faultRun).backUpNodes},
	{"a failover", (*faultRun).killActivePublisher},
	{"the revocation of the operator's tokens", (*faultRun).revokeOperatorTokens},
	{"a pause of the active publisher", (*faultRun).pauseActivePublisher},
	{"a restore", (*faultRun).restoreNodes},
	{"a registry change", (*faultRun).removeAndAddMember},
	{"a publisher key rotation", (*faultRun).rotatePublisherKey},
	{"the loss of both publishers' disks", (*faultRun).wipePublishers},
	{"a registry key rotation", func(f *faultRun) { f.updateNetwork("--rotate-registry-key") }},
	{"a crash of all nodes", func(f *faultRun) { f.replaceDisks(f.Nodes, func(devnet.Node) {}) }},
}

func TestRecordedRequestsKeepThePromisesThroughFaultsAndProcedures(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startOperatedNetwork(t, time.Second)
	r := newRecorder(n, *faultSeed)
	f := &faultRun{operatedNetwork: n, recorder: r, backupDirectory: t.TempDir()}
	customer, isCreated := r.createToken(f.newStepContext())
	require.True(t, isCreated)
	requireFollowedList := f.startFollower(customer.Name)
	newSubmitter := func(hasKey bool) func(context.Context) bool {
		return func(ctx context.Context) bool {
			return r.sendUntilAnswered(ctx, r.newSubmission(customer.Name, customer.Token, hasKey))
		}
	}
	stopWorkers := r.startWorkers(map[string]func(context.Context) bool{
		"submit with a key": newSubmitter(true), "submit without a key": newSubmitter(false),
		"repeat a submission": r.repeatSubmission, "create and revoke a token": r.cycleToken,
		"list and fetch": func(ctx context.Context) bool { return r.readAsNewClient(ctx, customer.Name) },
	})
	r.waitForProgress("the start")

	steps, random := slices.Clone(faultSteps), rand.New(rand.NewPCG(*faultSeed, 2))
	for range *extraFaultCount {
		steps = append(steps, faultSteps[random.IntN(len(faultSteps))])
	}
	for _, step := range steps {
		t.Logf("%v: %s", r.getTime().Round(time.Millisecond), step.name)
		step.apply(f)
		r.waitForProgress(step.name)
		f.repeatOldRequests()
		for _, described := range n.Nodes {
			n.waitUntilReady(described)
		}
	}
	stopWorkers()
	// The namespace's earlier submissions are decided once this one is acknowledged.
	last := r.newSubmission(customer.Name, customer.Token, true)
	require.True(t, r.sendUntilAnswered(f.newStepContext(), last))
	for _, publisher := range n.ListPublishers() {
		n.stopNode(publisher, syscall.SIGKILL)
	}
	requireFollowedList(last)
	r.readFinalState()
	t.Logf("%v: %d submissions, %d revoked tokens, %d lists, %d fetches", r.getTime().Round(time.Millisecond),
		len(r.record.submissions), len(r.record.revocations), len(r.record.listings), len(r.record.fetches))
	for _, violation := range r.record.listViolations() {
		t.Error(violation)
	}
}

func (f *faultRun) newStepContext() context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), devnettest.Timeout)
	f.t.Cleanup(cancel)
	return ctx
}

// startFollower follows namespace with one client. The result waits until that has shown last, and stops it.
func (f *faultRun) startFollower(namespace string) (requireFollowedList func(last *submission)) {
	reader, err := client.Open(f.clientFile, client.Options{})
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(f.t.Context())
	var shownDigests sync.Map
	var follower sync.WaitGroup
	follower.Go(func() {
		f.recorder.recordListing(ctx, namespace, func(visit func(client.Entry) error) error {
			return reader.Follow(ctx, namespace, client.ListOptions{}, func(entry client.Entry) error {
				defer shownDigests.Store(entry.Reference.Digest(), true)
				return visit(entry)
			})
		})
	})
	stop := sync.OnceFunc(func() {
		cancel()
		follower.Wait()
		assert.NoError(f.t, reader.Close())
	})
	f.t.Cleanup(stop)
	return func(last *submission) {
		devnettest.WaitUntil(f.t, "the follower shows the last submission", func() bool {
			_, isShown := shownDigests.Load(last.digest)
			return isShown
		})
		stop()
	}
}

// repeatOldRequests sends the requests that a publisher with outdated state would answer wrongly:
// the oldest and the newest keys, and the revoked tokens.
func (f *faultRun) repeatOldRequests() {
	r, ctx := f.recorder, f.newStepContext()
	keyed := r.listAcknowledged(hasKey)
	requests := slices.Concat(keyed[:1], keyed[max(1, len(keyed)-8):])
	requests = append(requests, r.listAcknowledged(func(submitted *submission) bool {
		_, isRevoked := r.record.revocations[submitted.token]
		return isRevoked
	})...)
	for _, token := range f.revokedOperatorTokens {
		requests = append(requests, r.newSubmission(round.DefaultNamespace, token, true))
	}
	var senders errgroup.Group
	senders.SetLimit(16)
	for _, request := range requests {
		senders.Go(func() error {
			r.sendUntilAnswered(ctx, request)
			return ctx.Err()
		})
	}
	require.NoError(f.t, senders.Wait(), "a repeated request got no final reply")
}

// replaceDisks kills nodes, calls replaceDisk for each, and starts them again.
func (f *faultRun) replaceDisks(nodes []devnet.Node, replaceDisk func(devnet.Node)) {
	for _, described := range nodes {
		f.stopNode(described, syscall.SIGKILL)
	}
	for _, described := range nodes {
		replaceDisk(described)
		f.startNode(described, executable)
	}
}

// listBackedUpNodes returns both publishers, a full-custody node and an ordinary member.
func (f *faultRun) listBackedUpNodes() []devnet.Node {
	return append(f.ListPublishers(), f.Nodes[1], f.Nodes[4])
}

func (f *faultRun) replaceDirectory(source, destination string) {
	require.NoError(f.t, os.RemoveAll(destination))
	output, err := exec.Command("cp", "-pR", source, destination).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
}

func (f *faultRun) backUpNodes() {
	f.replaceDisks(f.listBackedUpNodes(), func(described devnet.Node) {
		f.replaceDirectory(described.DataDirectory, filepath.Join(f.backupDirectory, described.Name))
	})
}

func (f *faultRun) restoreNodes() {
	f.replaceDisks(f.listBackedUpNodes(), func(described devnet.Node) {
		f.replaceDirectory(filepath.Join(f.backupDirectory, described.Name), described.DataDirectory)
	})
}

func (f *faultRun) wipePublishers() {
	f.replaceDisks(f.ListPublishers(), func(described devnet.Node) {
		for _, name := range []string{node.StoreDirectoryName, node.PublisherDirectoryName} {
			require.NoError(f.t, os.RemoveAll(filepath.Join(described.DataDirectory, name)))
		}
	})
}

func (f *faultRun) killActivePublisher() {
	active := f.waitForActivePublisher()
	f.stopNode(active, syscall.SIGKILL)
	f.recorder.waitForProgress("the kill of " + active.Name)
	f.startNode(active, executable)
}

// pauseActivePublisher resumes the publisher, with its open requests, once the standby has a term.
func (f *faultRun) pauseActivePublisher() {
	active := f.waitForActivePublisher()
	process := f.processes[active.Name].Process
	require.NoError(f.t, process.Signal(syscall.SIGSTOP))
	devnettest.WaitUntil(f.t, "the standby has a term", func() bool {
		return slices.ContainsFunc(f.ListPublishers(), func(other devnet.Node) bool {
			return other.Name != active.Name && other.IsActivePublisher(f.t.Context())
		})
	})
	require.NoError(f.t, process.Signal(syscall.SIGCONT))
}

func (f *faultRun) revokeOperatorTokens() {
	var tokens []string
	for _, publisher := range f.ListPublishers() {
		token, err := api.ReadToken(publisher.TokenFile)
		require.NoError(f.t, err)
		tokens = append(tokens, token)
	}
	require.True(f.t, f.recorder.revokeTokens(f.newStepContext(), round.DefaultNamespace, tokens...))
	f.revokedOperatorTokens = append(f.revokedOperatorTokens, tokens...)
}

// rotatePublisherKey also supplies updates.bin, without which a publisher that loses its disk refuses the new key.
func (f *faultRun) rotatePublisherKey() {
	f.updateNetwork("--rotate-publisher-key")
	copyFile(f.t, getSiblingPath(f.operatorFile, network.UpdatesFileName), getSiblingPath(f.NetworkFile, network.UpdatesFileName))
}

// removeAndAddMember changes the committee twice.
func (f *faultRun) removeAndAddMember() {
	id := f.listNodeIDs(f.Nodes[7])[0]
	requireSuccess(f.t, "registry", "remove", id, "--network", f.operatorFile, "--yes")
	f.recorder.waitForProgress("the removal of a member")
	requireSuccess(f.t, "registry", "add", id, "--network", f.operatorFile, "--yes")
}
