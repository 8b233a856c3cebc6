package runner

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/worker"
	product "github.com/cobalt-relay/colonnade/internal/node"
)

func (n *node) applyFaults(schedule schedule) {
	for len(n.faults) > 0 {
		index, signal := n.run.triggers.waitForNext(schedule.timeline, n.faults)
		if index < 0 {
			return
		}
		n.applyFault(schedule.requests, n.faults[index], signal)
		n.faults = slices.Delete(n.faults, index, index+1)
	}
}

// applyFault performs and records a fault, and then probes what it could have broken.
func (n *node) applyFault(ctx context.Context, fault scenario.Fault, signal scenario.Signal) {
	at := history.Now()
	err := n.performAction(ctx, fault)
	record := history.NewFault(fault, signal, n.Index, at, history.Now())
	if err != nil {
		record.Error = err.Error()
		n.run.printProgress("%s on %s failed: %v", fault.Action, n.Name, err)
	}
	n.run.writer.Write(history.Record{Fault: &record})
	switch fault.Action {
	case scenario.ActionStart, scenario.ActionOfferGroups:
		n.probeAfterStart(ctx)
	case scenario.ActionFlipBits:
		n.probeStoredColumns(ctx)
	}
}

func (n *node) performAction(ctx context.Context, fault scenario.Fault) error {
	if n.updateSpec(fault) {
		return n.sendEnvironment()
	}
	switch fault.Action {
	case scenario.ActionKill:
		return n.endProcess(killProcess)
	case scenario.ActionPowerLoss:
		return n.endProcess(func(target *process) { target.send(worker.Command{IsPowerLoss: true}) })
	case scenario.ActionStop:
		return n.endProcess((*process).closeInput)
	case scenario.ActionStart:
		return n.start(ctx)
	case scenario.ActionPause, scenario.ActionResume:
		n.setPaused(fault.Action == scenario.ActionPause)
	case scenario.ActionWipeDisk:
		return copyState(n.spec.DataDirectory, "")
	case scenario.ActionSnapshotDisk:
		return n.snapshotStore()
	case scenario.ActionRestoreDisk:
		return copyState(n.spec.DataDirectory, n.getSnapshotDirectory())
	case scenario.ActionFlipBits:
		return n.flipBits(fault.BitCount)
	case scenario.ActionOfferGroups:
		api, _, _ := n.getInterfaces()
		return api.OfferGroups(ctx, fault.GroupCount)
	}
	// The publisher's host submits new registries, and the link emulator applies ActionSlowLink.
	return nil
}

// updateSpec applies a fault that lasts to the specification of the node's later
// processes, and reports whether fault is of that kind.
func (n *node) updateSpec(fault scenario.Fault) bool {
	environment := &n.spec.Environment
	switch fault.Action {
	case scenario.ActionFillDisk, scenario.ActionFreeDisk:
		environment.IsDiskFull = fault.Action == scenario.ActionFillDisk
	case scenario.ActionSlowDisk:
		environment.DiskDelay = fault.Delay
	case scenario.ActionPartition, scenario.ActionHeal:
		environment.Side = fault.Side
	case scenario.ActionSetClock:
		environment.ClockError = fault.ClockError
	case scenario.ActionChangeAddress:
		n.addressChangeCount++
	case scenario.ActionConfigureGroups:
		n.spec.Config.GroupCount = fault.GroupCount
	default:
		return false
	}
	return true
}

// skipPastFaults drops the faults whose time has passed, keeps their lasting
// effects, and reports whether the node should be running now.
func (n *node) skipPastFaults() bool {
	isRunning := !n.IsAbsent
	for ; len(n.faults) > 0 && n.run.getTime(n.faults[0].At) < history.Now(); n.faults = n.faults[1:] {
		n.updateSpec(n.faults[0])
		switch n.faults[0].Action {
		case scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionStop:
			isRunning = false
		case scenario.ActionStart:
			isRunning = true
		}
	}
	return isRunning
}

// sendEnvironment updates a running process. A paused one gets it when it resumes.
func (n *node) sendEnvironment() error {
	current, isServing := n.getProcess()
	if current == nil {
		return nil
	}
	current.send(worker.Command{Environment: &n.spec.Environment})
	if !isServing {
		return nil
	}
	select {
	case <-current.applied:
	case <-current.exited:
	case <-time.After(commandTimeout):
		return fmt.Errorf("worker did not confirm within %v", commandTimeout)
	}
	return nil
}

func (n *node) setPaused(isPaused bool) {
	current, _ := n.getProcess()
	if current == nil {
		return
	}
	if isPaused {
		n.setServing(false)
		current.signal(syscall.SIGSTOP)
		return
	}
	current.signal(syscall.SIGCONT)
	select {
	case <-current.exited:
	default:
		n.setServing(true)
	}
}

func (n *node) getSnapshotDirectory() string { return filepath.Join(n.spec.DataDirectory, "snapshot") }

// snapshotStore copies the store while the process is frozen, as a snapshot of
// the volume would.
func (n *node) snapshotStore() error {
	if current, isServing := n.getProcess(); isServing {
		current.signal(syscall.SIGSTOP)
		defer current.signal(syscall.SIGCONT)
	}
	return copyState(n.getSnapshotDirectory(), n.spec.DataDirectory)
}

// copyState replaces the store and the publisher's queue in target with those in
// source. An empty source only deletes them.
func copyState(target, source string) (err error) {
	for _, name := range []string{product.StoreDirectoryName, product.PublisherDirectoryName} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(target, name)))
		if _, statError := os.Stat(filepath.Join(source, name)); source != "" && statError == nil {
			err = errors.Join(err, os.CopyFS(filepath.Join(target, name), os.DirFS(filepath.Join(source, name))))
		}
	}
	return err
}

// flipBits flips bits at uniformly random offsets of the store's files.
func (n *node) flipBits(bitCount int) error {
	var paths []string
	var ends []int64
	var totalBytes int64
	err := filepath.WalkDir(n.getStoreDirectory(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		// A file that the node has just deleted has no bits to flip.
		if info, err := entry.Info(); err == nil {
			totalBytes += info.Size()
			paths, ends = append(paths, path), append(ends, totalBytes)
		}
		return nil
	})
	for ; err == nil && bitCount > 0 && totalBytes > 0; bitCount-- {
		offset, index, start := n.random.Int64N(totalBytes), 0, int64(0)
		for ; ends[index] <= offset; index++ {
			start = ends[index]
		}
		err = flipBit(paths[index], offset-start, n.random.IntN(8))
	}
	return err
}

func flipBit(path string, offset int64, bit int) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	value := make([]byte, 1)
	if _, err = file.ReadAt(value, offset); err == nil {
		value[0] ^= 1 << bit
		_, err = file.WriteAt(value, offset)
	}
	return errors.Join(err, file.Close())
}
