package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// step is one call of the crash workload: a commit, a pruning or a state write.
type step struct {
	batches     []store.Batch
	pruneBefore round.Number
	state       string
}

func buildWorkload(t *testing.T) []step {
	rounds := buildRounds(t, 10)
	lateVerdict := rounds[6].buildBatch()
	lateVerdict.Verdict = rounds[6].buildVerdict(0, 1, 2)
	lateVerdict.Seal = []byte("late seal")
	sealed := rounds[10].buildAcceptedBatch(0, 1, 2, 3)
	sealed.Seal = []byte("seal")
	return []step{
		{state: "first"},
		{batches: []store.Batch{rounds[5].buildAcceptedBatch(0, 1)}},
		{batches: []store.Batch{rounds[6].buildBatch(0)}},
		{batches: []store.Batch{rounds[6].buildBatch(1, 2), lateVerdict, rounds[7].buildAcceptedBatch(3)}},
		{batches: []store.Batch{rounds[4].buildBatch(0), rounds[9].buildBatch(0), rounds[1].buildBatch(0, 127)}},
		{state: "second"},
		{batches: []store.Batch{rounds[8].buildBatch(1), buildRound(t, 8, 1, 1).buildBatch(1)}},
		{pruneBefore: 6},
		{batches: []store.Batch{sealed}},
	}
}

// crashRun runs the workload on one directory and remembers what was confirmed.
type crashRun struct {
	t          *testing.T
	fileSystem *faultfs.FS
	directory  string
	disk       *store.Disk
	// packsCatalogs makes every step start from packed catalogs.
	packsCatalogs bool

	confirmed []store.Batch
	// sealed holds the rounds whose verdict was attempted together with a seal.
	sealed []round.ID
	// minOldest is the confirmed pruning bound, and maxOldest the attempted one.
	minOldest, maxOldest round.Number
	// states holds the confirmed value, "" for none, and those attempted since.
	states []string
}

func newCrashRun(t *testing.T) *crashRun {
	return &crashRun{t: t, fileSystem: faultfs.New(), directory: filepath.Join(t.TempDir(), "store"), minOldest: 1, maxOldest: 1, states: []string{""}}
}

// reopen closes the store, which like SIGKILL writes nothing, and opens it again.
func (r *crashRun) reopen() (err error) {
	if r.disk != nil {
		require.NoError(r.t, r.disk.Close())
	}
	r.disk, err = store.Open(r.fileSystem, r.directory, testOptions)
	return err
}

// injectFault calls fault instead of the operation with the given index.
func (r *crashRun) injectFault(faultIndex int, isCounted func(faultfs.Operation) bool, fault func() error) (isReached func() bool) {
	operationCount := 0
	r.fileSystem.SetHook(func(operation faultfs.Operation) error {
		if isCounted(operation) {
			operationCount++
			if operationCount == faultIndex {
				return fault()
			}
		}
		return nil
	})
	return func() bool { return operationCount >= faultIndex }
}

func (r *crashRun) runStep(next step) (err error) {
	if r.packsCatalogs {
		r.disk.PackIdleCatalogs()
	}
	for _, batch := range next.batches {
		if batch.Seal != nil {
			r.sealed = append(r.sealed, batch.Header.ID)
		}
	}
	switch {
	case next.state != "":
		r.states = append(r.states, next.state)
		if err = r.disk.WriteState("key", []byte(next.state)); err == nil {
			r.states = []string{next.state}
		}
	case next.pruneBefore > 0:
		r.maxOldest = next.pruneBefore
		if err = r.disk.PruneBefore(next.pruneBefore); err == nil {
			r.minOldest = next.pruneBefore
		}
	default:
		if err = r.disk.Commit(next.batches...); err == nil {
			r.confirmed = append(r.confirmed, next.batches...)
		}
	}
	return err
}

// runSteps returns the steps that remain, from the first that fails.
func (r *crashRun) runSteps(steps []step) []step {
	for r.disk != nil && len(steps) > 0 && r.runStep(steps[0]) == nil {
		steps = steps[1:]
	}
	return steps
}

// verifyStore checks that all that was confirmed is stored, that all that is
// listed is readable, and that no verdict lacks its columns.
func (r *crashRun) verifyStore() []store.Round {
	oldest, newest := r.disk.GetBounds()
	require.Contains(r.t, []round.Number{r.minOldest, r.maxOldest}, oldest)
	for _, batch := range r.confirmed {
		if batch.Header.Number >= r.maxOldest {
			requireStored(r.t, r.disk, batch)
			require.LessOrEqual(r.t, batch.Header.Number, newest)
		}
	}
	value, err := r.disk.ReadState("key")
	if !errors.Is(err, store.ErrNotFound) {
		require.NoError(r.t, err)
	}
	require.Contains(r.t, r.states, string(value))

	rounds := listRounds(r.t, r.disk)
	for _, listed := range rounds {
		for _, variant := range listed.Variants {
			id := round.ID{Number: listed.Number, Hash: variant.Hash}
			_, err := r.disk.ReadHeader(id)
			require.NoError(r.t, err)
			for column := range variant.Columns.All() {
				_, err := r.disk.ReadColumn(id, column)
				require.NoError(r.t, err)
			}
			if verdict, err := r.disk.ReadVerdict(id); err == nil {
				require.True(r.t, variant.Columns.Contains(verdict.CustodyColumns))
				require.Equal(r.t, slices.Contains(r.sealed, id), variant.IsSealed, "seal of round %d", id.Number)
			}
		}
	}
	return rounds
}

func (r *crashRun) cyclePower(random *rand.Rand) {
	r.fileSystem.SetHook(nil)
	require.NoError(r.t, r.fileSystem.LosePower(random))
	r.fileSystem.Restart()
	require.NoError(r.t, r.reopen())
}

// finishWorkload checks that what the store shows is durable, that the remaining
// steps succeed, and that they are durable too.
func (r *crashRun) finishWorkload(remaining []step) {
	visible := r.verifyStore()
	r.cyclePower(nil)
	require.Equal(r.t, visible, r.verifyStore())
	require.Empty(r.t, r.runSteps(remaining))
	r.cyclePower(nil)
	r.verifyStore()
	require.NoError(r.t, r.disk.Close())
}

func isWrite(operation faultfs.Operation) bool {
	return !operation.IsRead() && operation.Kind != faultfs.KindOpen
}

// forEachFault calls run with the indexes 1, 2, ... until its fault is not reached.
func forEachFault(t *testing.T, minFaultCount int, run func(t *testing.T, faultIndex int) (isReached bool)) {
	faultCount := 0
	for isReached := true; isReached; faultCount++ {
		require.True(t, t.Run(fmt.Sprint(faultCount+1), func(t *testing.T) { isReached = run(t, faultCount+1) }))
	}
	t.Logf("%d faults", faultCount-1)
	require.Greater(t, faultCount, minFaultCount)
}

// TestPowerLossAtEveryOperation cuts the power before each write, sync, rename
// and removal in turn: once dropping all unsynced data, and then tearing it. In
// the torn runs a second power loss interrupts the recovery.
func TestPowerLossAtEveryOperation(t *testing.T) {
	workload := buildWorkload(t)
	forEachFault(t, 40, func(t *testing.T, faultIndex int) (isReached bool) {
		for seed := range uint64(16) {
			run := newCrashRun(t)
			var random *rand.Rand
			if seed > 0 {
				random = rand.New(rand.NewPCG(seed, uint64(faultIndex)))
			}
			losePower := func() error { require.NoError(t, run.fileSystem.LosePower(random)); return nil }
			checkReached := run.injectFault(faultIndex, isWrite, losePower)
			_ = run.reopen()
			remaining := run.runSteps(workload)
			isReached = checkReached()
			if seed > 0 {
				run.fileSystem.Restart()
				run.injectFault(int(seed)+6, isWrite, losePower)
				_ = run.reopen()
				remaining = run.runSteps(remaining)
			}
			run.cyclePower(random)
			run.finishWorkload(remaining)
		}
		return isReached
	})
}

// TestErrorAtEveryOperation fails each operation in turn, reads included. The
// process repeats the failed call and goes on.
func TestErrorAtEveryOperation(t *testing.T) {
	workload := buildWorkload(t)
	forEachFault(t, 80, func(t *testing.T, faultIndex int) bool {
		run := newCrashRun(t)
		checkReached := run.injectFault(faultIndex, func(faultfs.Operation) bool { return true }, func() error { return syscall.EIO })
		if run.reopen() != nil {
			require.NoError(t, run.reopen())
		}
		require.Empty(t, run.runSteps(run.runSteps(workload)))
		run.fileSystem.SetHook(nil)
		run.finishWorkload(nil)
		return checkReached()
	})
}

// TestFaultAtEveryOperationWithPackedCatalogs fails each operation in turn, and then cuts the power before it.
func TestFaultAtEveryOperationWithPackedCatalogs(t *testing.T) {
	workload := buildWorkload(t)
	forEachFault(t, 80, func(t *testing.T, faultIndex int) (isReached bool) {
		for _, losesPower := range []bool{false, true} {
			run, random := newCrashRun(t), rand.New(rand.NewPCG(1, uint64(faultIndex)))
			run.packsCatalogs = true
			checkReached := run.injectFault(faultIndex, func(faultfs.Operation) bool { return true }, func() error {
				if losesPower {
					return run.fileSystem.LosePower(random)
				}
				return syscall.EIO
			})
			if run.reopen() != nil && !losesPower {
				require.NoError(t, run.reopen())
			}
			remaining := run.runSteps(run.runSteps(workload))
			isReached = checkReached()
			if run.fileSystem.SetHook(nil); losesPower {
				run.cyclePower(random)
			} else {
				require.Empty(t, remaining)
				run.disk.PackIdleCatalogs()
			}
			run.finishWorkload(remaining)
		}
		return isReached
	})
}

// TestKillAtEveryOperation fails each operation and all after it, so unsynced
// data stays in the page cache, also that of a failed fsync. The next process
// must not trust it before it is durable.
func TestKillAtEveryOperation(t *testing.T) {
	workload := buildWorkload(t)
	forEachFault(t, 40, func(t *testing.T, faultIndex int) bool {
		run := newCrashRun(t)
		checkReached := run.injectFault(faultIndex, isWrite, func() error {
			run.fileSystem.SetHook(func(faultfs.Operation) error { return syscall.EIO })
			return syscall.EIO
		})
		_ = run.reopen()
		remaining := run.runSteps(workload)
		run.fileSystem.SetHook(nil)
		require.NoError(t, run.reopen())
		run.finishWorkload(remaining)
		return checkReached()
	})
}

func TestFullDiskFailsCommitsButNotReadsOrPruning(t *testing.T) {
	run, rounds := newCrashRun(t), buildRounds(t, 6)
	require.NoError(t, run.reopen())
	require.Empty(t, run.runSteps([]step{{batches: []store.Batch{rounds[1].buildBatch(0), rounds[5].buildAcceptedBatch(0)}}}))
	run.fileSystem.SetFull(true)
	remaining := []step{{batches: []store.Batch{rounds[6].buildAcceptedBatch(0)}}, {state: "value"}, {pruneBefore: 5}}
	for _, failing := range remaining {
		require.ErrorIs(t, run.runStep(failing), syscall.ENOSPC)
	}
	require.Len(t, findFiles(t, run.directory, "segments/0*.log"), 1)
	require.Len(t, run.verifyStore(), 1)

	// The power loss drops the index, which cannot be written again yet.
	run.cyclePower(nil)
	require.Len(t, run.verifyStore(), 1)
	run.fileSystem.SetFull(false)
	require.Empty(t, run.runSteps(remaining))
	run.finishWorkload(nil)
}
