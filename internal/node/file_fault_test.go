package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// callStackFaults tells file operations apart by their call stacks. Each fails in turn, once for
// each of burstLengths, together with the operations that follow it in that burst.
type callStackFaults struct {
	burstLengths []int

	mutex          sync.Mutex
	failureCounts  map[[32]uintptr]int
	remainingCount int
	burstCount     int
}

func injectCallStackFaults(fileSystem *faultfs.FS, burstLengths ...int) *callStackFaults {
	faults := &callStackFaults{burstLengths: burstLengths, failureCounts: map[[32]uintptr]int{}}
	fileSystem.SetHook(faults.checkOperation)
	return faults
}

func (f *callStackFaults) checkOperation(faultfs.Operation) error {
	var stack [32]uintptr
	runtime.Callers(2, stack[:])
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if count := f.failureCounts[stack]; f.remainingCount < 0 && count < len(f.burstLengths) {
		f.failureCounts[stack], f.remainingCount = count+1, f.burstLengths[count]
		f.burstCount++
	}
	if f.remainingCount--; f.remainingCount >= 0 {
		return syscall.EIO
	}
	return nil
}

func (f *callStackFaults) getBurstCount() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.burstCount
}

// waitUntil counts the timeout from the last burst, because each one can cost the node a retry delay.
func (f *callStackFaults) waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for isMet := false; !isMet; {
		burstCount := f.getBurstCount()
		devnettest.WaitUntil(t, description, func() bool {
			isMet = condition()
			return isMet || f.getBurstCount() != burstCount
		})
	}
}

func (f *callStackFaults) requireStackCountAbove(t *testing.T, limit int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	t.Logf("%d call stacks failed", len(f.failureCounts))
	require.Greater(t, len(f.failureCounts), limit)
}

// faultRun is a network in which the node at index has fileSystem.
type faultRun struct {
	t          *testing.T
	network    *devnettest.Network
	index      int
	fileSystem *faultfs.FS
	faults     *callStackFaults
	// faulty is the node at index, and intact a full-custody node without faults.
	faulty, intact *daemon.Daemon
	stopFaulty     func() error
	references     []client.Reference
	payloads       [][]byte
	// accepted has the rounds that faulty has reported as accepted.
	accepted map[round.ID]bool
}

func startFaultRun(t *testing.T, index int, retention time.Duration) *faultRun {
	r := &faultRun{t: t, index: index, fileSystem: faultfs.New(), accepted: map[round.ID]bool{}, network: devnettest.CreateLayout(t, devnet.Layout{
		FullCount: 3, MemberCount: 1, Scheme: "sha256", Interval: 500 * time.Millisecond, Retention: retention, MaxRows: 1,
	})}
	r.faults = injectCallStackFaults(r.fileSystem, 1, 3)
	for other := range r.network.Nodes {
		if other == index {
			continue
		}
		if running, _ := r.network.StartNode(r.network.GetOptions(other)); other == 2 {
			r.intact = running
		}
	}
	return r
}

// startFaulty repeats a start that fails, as a service manager does.
func (r *faultRun) startFaulty() {
	options := r.network.GetOptions(r.index)
	options.FS, options.StoreReadTimeout = r.fileSystem, -1 // The faults depend on the call stack of each read.
	r.faults.waitUntil(r.t, "the node starts", func() bool {
		var err error
		if r.faulty, err = daemon.Open(options); err != nil {
			require.ErrorIs(r.t, err, syscall.EIO)
		}
		return err == nil
	})
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func(running *daemon.Daemon) { result <- running.Run(ctx) }(r.faulty)
	go devnettest.LaunchNewChain(ctx, r.faulty)
	stop := sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	r.stopFaulty = stop
	r.t.Cleanup(func() { _ = stop() }) // Closing a file may fail too.
}

func (r *faultRun) losePower(random *rand.Rand) {
	require.NoError(r.t, r.fileSystem.LosePower(random))
	_ = r.stopFaulty() // Every file operation fails.
	r.fileSystem.Restart()
}

// publishPayload repeats a submission of two rounds until it is acknowledged.
func (r *faultRun) publishPayload() {
	payload := bytes.Repeat([]byte{byte(1 + len(r.payloads))}, round.RowPayloadBytes+1)
	described := r.network.Nodes[0].GetClient()
	token, err := os.ReadFile(described.TokenFile)
	require.NoError(r.t, err)
	publisher := client.Publisher{URL: described.URL, Token: string(token)}
	r.faults.waitUntil(r.t, "the submission is acknowledged", func() bool {
		published, err := publisher.Submit(r.t.Context(), bytes.NewReader(payload), client.SubmitOptions{IdempotencyKey: fmt.Sprint(len(r.payloads))})
		if refusal, isRefusal := errors.AsType[*client.APIError](err); isRefusal {
			require.Equal(r.t, http.StatusServiceUnavailable, refusal.StatusCode, "%v", refusal)
		} else if err == nil {
			r.references, r.payloads = append(r.references, published.Reference), append(r.payloads, payload)
		}
		return err == nil
	})
}

// isServed fails the test unless err is nil or the only refusal that a fault may cause.
func (r *faultRun) isServed(err error) bool {
	if err != nil {
		require.ErrorIs(r.t, err, node.ErrBackfilling)
	}
	return err == nil
}

// isRoundComplete compares every answer of the faulty node on a round with that of the intact one.
func (r *faultRun) isRoundComplete(id round.ID, columns []int) bool {
	ctx := r.t.Context()
	state, err := r.faulty.GetRound(ctx, id.Number)
	if !r.isServed(err) || state.Status != node.VerdictAccepted {
		require.False(r.t, err == nil && r.accepted[id], "accepted round %d is %s", id.Number, state.Status)
		return false
	}
	require.Equal(r.t, id, state.ID)
	r.accepted[id] = true
	_, err = r.faulty.ReadHeader(ctx, id)
	isComplete := r.isServed(err)
	for _, column := range columns {
		expected, err := r.intact.ReadColumn(ctx, id, column)
		require.NoError(r.t, err)
		if chunk, err := r.faulty.ReadColumn(ctx, id, column); r.isServed(err) {
			require.True(r.t, bytes.Equal(expected.Data, chunk.Data), "column %d of round %d differs", column, id.Number)
		} else {
			isComplete = false
		}
	}
	return isComplete
}

func (r *faultRun) waitForPublishedRounds() {
	var ids []round.ID
	for _, reference := range r.references {
		for _, number := range []round.Number{reference.Round(), reference.Round() + 1} {
			ids = append(ids, round.ID{Number: number, Hash: devnettest.WaitForAcceptance(r.t, r.network.Nodes[2], number).HeaderHash})
		}
	}
	r.faults.waitUntil(r.t, "the faulty node has each published round", func() bool {
		status, err := r.faulty.GetStatus(r.t.Context())
		require.NoError(r.t, err)
		isComplete := status.MissingColumnCount == 0 && status.AdvertisedColumns != nil
		for _, id := range ids {
			isComplete = r.isRoundComplete(id, status.AdvertisedColumns) && isComplete
		}
		return isComplete
	})
}

func (r *faultRun) requireEachPayloadOnce() {
	reader, err := client.Open(r.network.NetworkFile, client.Options{})
	require.NoError(r.t, err)
	defer reader.Close()
	var listed []client.Reference
	_, err = reader.List(r.t.Context(), round.DefaultNamespace, client.ListOptions{}, func(entry client.Entry) error {
		listed = append(listed, entry.Reference)
		return nil
	})
	require.NoError(r.t, err)
	require.Equal(r.t, r.references, listed)
	for index, reference := range r.references {
		var fetched bytes.Buffer
		require.NoError(r.t, reader.Fetch(r.t.Context(), reference, &fetched))
		require.True(r.t, bytes.Equal(r.payloads[index], fetched.Bytes()), "payload %d differs", index)
	}
}

// The faults cover the first start, live rounds, the recovery from a power loss and the catch-up after it.
// It uses the wall clock, because in virtual time no power loss would interrupt a write.
func TestEachFailedFileOperationKeepsThePromisesOfEachRole(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for role, index := range map[node.Role]int{node.RolePublisher: 0, node.RoleFull: 1, node.RoleMember: 4} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			r := startFaultRun(t, index, time.Hour)
			random := rand.New(rand.NewPCG(1, 1))
			r.startFaulty()
			for range 3 {
				r.publishPayload()
				r.waitForPublishedRounds()
				r.losePower(random)
				if role != node.RolePublisher {
					r.publishPayload()
				}
				r.startFaulty()
				r.waitForPublishedRounds()
			}
			r.publishPayload()
			r.waitForPublishedRounds()
			r.requireEachPayloadOnce()
			r.faults.requireStackCountAbove(t, 200)
		})
	}
}

func TestEachFailedFileOperationOnlyDelaysPruning(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		r := startFaultRun(t, 4, 16*time.Second)
		r.fileSystem.SetHook(nil) // The other test covers the start.
		r.startFaulty()
		r.fileSystem.SetHook(r.faults.checkOperation)
		var firstLogs []string
		r.faults.waitUntil(t, "there are three logs", func() bool {
			firstLogs, _ = filepath.Glob(filepath.Join(r.faulty.DataDirectory, node.StoreDirectoryName, "segments", "*.log")) // The pattern is valid.
			return len(firstLogs) >= 3
		})
		for _, path := range firstLogs {
			r.faults.waitUntil(t, path+" and its table are deleted", func() bool {
				remaining, _ := filepath.Glob(strings.TrimSuffix(path, "log") + "*")
				return len(remaining) == 0
			})
		}
		r.faults.requireStackCountAbove(t, 20)
	})
}
