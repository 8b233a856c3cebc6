package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
)

// unreadableStates holds the state keys whose last read failed and that were not written since.
type unreadableStates struct {
	mutex    sync.Mutex
	failures map[string]stateFailure
}

type stateFailure struct {
	cause            error
	failedCheckCount int
	// isDamaged is set for a bad sector. The owner of the value then recovers it as after a wrong checksum.
	isDamaged bool
}

// MayBecomeReadable reports whether a state value counts as damaged only because its reads
// keep failing, so that it can return intact until it is replaced.
func MayBecomeReadable(err error) bool {
	return errors.Is(err, ErrDamaged) && errors.Is(err, syscall.EIO)
}

// recordRead takes the error of a read of key, and returns the error for its caller.
func (u *unreadableStates) recordRead(key string, err error) error {
	if err == nil || IsMissingOrDamaged(err) {
		u.removeKey(key)
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.failures == nil {
		u.failures = map[string]stateFailure{}
	}
	failure := u.failures[key]
	failure.cause = err
	u.failures[key] = failure
	if failure.isDamaged {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func (u *unreadableStates) removeKey(key string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.failures, key)
}

// updateFailure applies update unless key was read or written meanwhile, and returns the result.
func (u *unreadableStates) updateFailure(key string, update func(*stateFailure)) stateFailure {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	failure, isFailing := u.failures[key]
	if isFailing {
		update(&failure)
		u.failures[key] = failure
	}
	return failure
}

// listUndecided returns the failures that may still be transient.
func (u *unreadableStates) listUndecided() map[string]stateFailure {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	undecided := maps.Clone(u.failures)
	maps.DeleteFunc(undecided, func(_ string, failure stateFailure) bool { return failure.isDamaged })
	return undecided
}

// getFailure returns the error of a value that stays unreadable, or nil.
func (u *unreadableStates) getFailure() error {
	undecided := u.listUndecided()
	for _, key := range slices.Sorted(maps.Keys(undecided)) {
		if undecided[key].failedCheckCount >= reportedCheckCount {
			return undecided[key].cause
		}
	}
	return nil
}

// recheckStates counts a value as damaged once it has failed as often as a quarantined segment.
func (d *Disk) recheckStates() {
	for key := range d.unreadableStates.listUndecided() {
		_, err := d.ReadState(key)
		count := d.unreadableStates.updateFailure(key, func(failure *stateFailure) { failure.failedCheckCount++ }).failedCheckCount
		if count > 0 && count%quarantineCheckCount == 0 && errors.Is(err, syscall.EIO) && d.canRewriteFormat() {
			d.unreadableStates.updateFailure(key, func(failure *stateFailure) { failure.isDamaged = true })
			d.segments.changes.countDamage()
		}
	}
}
