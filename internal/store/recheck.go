package store

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"
)

const (
	// RecheckPeriod is the period at which the owner of a Disk calls RecheckFiles.
	RecheckPeriod = time.Second
	// A segment is reported by GetFailure after reportedCheckCount failed checks in a
	// row, and quarantined after quarantineCheckCount.
	reportedCheckCount, quarantineCheckCount = 3, 30
	// maxItemBackoff bounds the checks between two reads of a segment's unreadable items.
	maxItemBackoff = 32
)

// unreadableLogEntry is the items of one log entry whose reads failed, and that have no newer copy.
// They are withdrawn in memory only, because the error can be transient.
type unreadableLogEntry struct {
	tombstone descriptor
	// attachmentFlag is that of the log entry.
	attachmentFlag byte
	// probe is one of the items.
	probe location
}

// checkBackoff spaces attempts by doubling numbers of RecheckFiles calls.
type checkBackoff struct{ delay, elapsed int }

// tryAttempt counts one call, and reports whether an attempt is due in it.
func (b *checkBackoff) tryAttempt(maxDelay int) bool {
	if b.elapsed++; b.elapsed < b.delay {
		return false
	}
	b.delay, b.elapsed = min(max(1, 2*b.delay), maxDelay), 0
	return true
}

// isIOError reports whether a read failed although the file may hold the requested bytes.
func isIOError(err error) bool {
	return err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF)
}

// RecheckFiles reads again what was unreadable, and lists it again if that succeeds. It
// quarantines a segment that stays unreadable. On an intact store it performs no I/O.
// Calls must not overlap.
func (d *Disk) RecheckFiles() {
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	if d.isClosed {
		return
	}
	for _, candidate := range d.segments.listSegments() {
		if !candidate.needsRecheck() {
			continue
		}
		if checked := d.segments.acquire(candidate.first, false); checked != nil {
			if count := checked.recheckLog(); count == 0 {
				checked.recheckItems()
			} else if count%quarantineCheckCount == 0 {
				d.quarantineSegment(checked)
			}
			d.segments.release(checked)
		}
	}
	d.salvageSegments()
	d.recheckStates()
}

// GetFailure returns the error of a segment or state value that stays unreadable, or nil.
func (d *Disk) GetFailure() error {
	for _, candidate := range d.segments.listSegments() {
		if err := candidate.getFailure(); err != nil && candidate.failedCheckCount.Load() >= reportedCheckCount {
			return err
		}
	}
	return d.unreadableStates.getFailure()
}

func (s *segment) needsRecheck() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.failure != nil || len(s.unreadable) > 0
}

func (s *segment) getFailure() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.failure
}

// setFailure records that the whole segment is unreadable or, with nil, readable. It returns err.
func (s *segment) setFailure(err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil && (s.failure == nil || isResourceExhaustion(s.failure) && !isResourceExhaustion(err)) {
		s.reportDamage(s.getRange(), err)
	} else if err == nil && s.failure != nil {
		s.failedCheckCount.Store(0)
		s.changes.recordChange(s.getRange())
	}
	s.failure = err
	return err
}

// recheckLog returns the number of checks in a row that have found the segment unreadable.
func (s *segment) recheckLog() int64 {
	s.lockWrites()
	defer s.unlockWrites()
	if s.getFailure() == nil || s.load() == nil || s.getFailure() == nil {
		return 0
	}
	return s.failedCheckCount.Add(1)
}

// recheckItems stops at the first read that fails, because a bad sector can block
// the disk for seconds. The order differs from call to call.
func (s *segment) recheckItems() {
	s.mutex.Lock()
	var logEntries []unreadableLogEntry
	if s.backoff.tryAttempt(maxItemBackoff) {
		logEntries = slices.Collect(maps.Values(s.unreadable))
	}
	s.mutex.Unlock()
	for index := range logEntries {
		if _, err := s.readLog(logEntries[index].probe); isIOError(err) {
			logEntries = logEntries[:index]
			break
		}
	}
	if len(logEntries) == 0 {
		return
	}
	s.lockWrites()
	defer s.unlockWrites()
	s.mutex.Lock()
	for index := range logEntries {
		delete(s.unreadable, logEntries[index].tombstone.offset)
	}
	s.backoff = checkBackoff{}
	s.mutex.Unlock()
	_ = s.load() // It records its own failure.
	s.changes.recordChange(s.getRange())
}

// addUnreadable keeps the tombstone of added in force across loads.
func (s *segment) addUnreadable(added unreadableLogEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unreadable) == 0 {
		s.unreadable = map[int64]unreadableLogEntry{}
	}
	previous := s.unreadable[added.tombstone.offset].tombstone
	added.tombstone.columns = added.tombstone.columns.Union(previous.columns)
	added.tombstone.itemBytes = max(added.tombstone.itemBytes, previous.itemBytes)
	s.unreadable[added.tombstone.offset] = added
}

// removeReplacedItems forgets the unreadable items of which entry holds a new copy. The caller holds mutex.
func (s *segment) removeReplacedItems(entry *descriptor) {
	for offset, candidate := range s.unreadable {
		if candidate.tombstone.id != entry.id {
			continue
		}
		candidate.tombstone.columns = candidate.tombstone.columns.Subtract(entry.columns)
		if entry.itemBytes > 0 && entry.flags&attachmentFlags == candidate.attachmentFlag {
			candidate.tombstone.itemBytes = 0
		}
		s.unreadable[offset] = candidate
		if candidate.tombstone.itemBytes == 0 && candidate.tombstone.columns.IsEmpty() {
			delete(s.unreadable, offset)
		}
	}
}
