package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	logSuffix   = ".log"
	indexSuffix = ".index"
)

// segment is the log and the index of a range of rounds. It keeps no file open
// between operations, so it notices a file that was removed or replaced.
type segment struct {
	fileSystem vfs.FS
	// pathStem is the path of both files without their suffix.
	pathStem   atomic.Pointer[string]
	first      round.Number
	roundCount uint64
	seed       uint32
	// isOwnCustody is Options.IsOwnCustody.
	isOwnCustody func(round.ColumnSet) bool
	changes      *changeLog
	// isQuarantined is set for a segment of Disk.quarantine, which is read item by item whatever fails.
	isQuarantined bool
	// isRemoved is set before pruning deletes the files.
	isRemoved atomic.Bool
	// failedCheckCount counts the calls of recheckLog since failure was set.
	failedCheckCount atomic.Int64
	// logBytes and indexBytes are the sizes of the files.
	logBytes, indexBytes atomic.Int64

	// writeLock is held to load, append to or delete the segment, also across
	// fsync. It is a channel because its waiters are served in order.
	writeLock chan struct{}
	// isWritable is false until a load has succeeded completely, and again after
	// a failed write. writeLock guards it.
	isWritable bool
	// failedLogEntry is the first log entry of the last append if that failed, or nil. writeLock guards it.
	failedLogEntry *descriptor
	// packedCatalog, if not nil, replaces catalog while the segment is idle. writeLock guards it.
	packedCatalog []byte

	// indexMutex serializes writes to the index file.
	indexMutex sync.Mutex

	// mutex guards the fields from catalog to backoff. It is never held during I/O.
	mutex sync.RWMutex
	// catalog is nil while the segment is not loaded.
	catalog *catalog
	// tail is the last entry of the log, or nil if the log is empty.
	tail *descriptor
	// lostVerdicts are the index entries with flagsLostVerdict. Their rounds may have been accepted again.
	lostVerdicts []descriptor
	// failure is not nil while the segment as a whole is unreadable.
	failure error
	// unreadable is keyed by log entry offset.
	unreadable map[int64]unreadableLogEntry
	backoff    checkBackoff

	// userCount is guarded by the mutex of segmentTable.
	userCount int
}

func (s *segment) getPathStem() string { return *s.pathStem.Load() }

func (s *segment) lockWrites()   { s.writeLock <- struct{}{} }
func (s *segment) unlockWrites() { <-s.writeLock }

func (s *segment) getRange() Range {
	return Range{s.first, s.first + min(s.roundCount-1, math.MaxUint64-s.first)}
}

// isResourceExhaustion reports whether err is a limit of the process or the system, which says nothing about a file.
func isResourceExhaustion(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// reportDamage reports that items of changed were withdrawn. cause may be nil.
func (s *segment) reportDamage(changed Range, cause error) {
	if s.isRemoved.Load() {
		return
	}
	if !isResourceExhaustion(cause) && !errors.Is(cause, vfs.ErrReadTimeout) {
		s.changes.countDamage()
	}
	s.changes.recordChange(changed)
}

func (s *segment) getTail() *descriptor {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.tail
}

// getLogEnd returns the offset that follows the last log entry, which may be nil.
func getLogEnd(tail *descriptor) int64 {
	if tail == nil {
		return 0
	}
	return tail.getEnd()
}

// inspectCatalog calls inspect with the catalog, which it must not modify or
// retain. It waits for a writer only if the segment is not loaded.
func (s *segment) inspectCatalog(inspect func(*catalog)) error {
	if !s.isLoaded() {
		var err error
		s.lockWrites()
		if !s.isLoaded() && !s.unpackCatalog() {
			err = s.load()
		}
		s.unlockWrites()
		// A segment that could be read but not repaired is still served.
		if !s.isLoaded() {
			return err
		}
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.failure == nil {
		inspect(s.catalog)
	}
	return s.failure
}

func (s *segment) isLoaded() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.catalog != nil
}

// unload frees the catalog of a segment that has no user.
func (s *segment) unload() { s.catalog, s.packedCatalog, s.tail, s.isWritable = nil, nil, nil, false }

// packCatalog is unload, but keeps the catalog of an intact segment in a packed form.
func (s *segment) packCatalog() {
	if s.catalog == nil {
		return
	}
	var packed []byte
	if s.isWritable && !s.needsRecheck() {
		packed = s.catalog.pack()
	}
	tail := s.tail
	if s.unload(); packed != nil && len(packed) <= maxPackedRoundBytes*int(s.roundCount) {
		s.packedCatalog, s.tail = packed, tail
	}
}

// unpackCatalog undoes packCatalog if the log still has its size, and reports whether it has. That
// takes no seek. A log that was swapped is found by the next read or write. The caller holds writeLock.
func (s *segment) unpackCatalog() bool {
	packed := s.packedCatalog
	if s.packedCatalog = nil; packed == nil {
		return false
	}
	log, logBytes, err := s.openLog(os.O_RDONLY)
	if err != nil || log.Close() != nil || logBytes != getLogEnd(s.getTail()) {
		return false
	}
	unpacked := newCatalog(s.first, s.roundCount, s.isOwnCustody)
	unpacked.unpack(packed)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.catalog, s.isWritable = unpacked, true
	return true
}

// containsLogEntry reports whether log holds the whole log entry that entry describes.
func (s *segment) containsLogEntry(log io.ReaderAt, logBytes int64, entry *descriptor) (bool, error) {
	if entry.getEnd() > logBytes {
		return false, nil
	}
	stored := make([]byte, descriptorBytes)
	if _, err := log.ReadAt(stored, entry.offset); err != nil {
		return false, err
	}
	return bytes.Equal(stored, appendDescriptor(nil, entry, s.seed)), nil
}

// openLog opens the log and returns its size.
func (s *segment) openLog(flag int) (vfs.File, int64, error) {
	log, err := s.fileSystem.OpenFile(s.getPathStem()+logSuffix, flag)
	if err != nil {
		return nil, 0, err
	}
	info, err := log.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, log.Close())
	}
	return log, info.Size(), nil
}

// isLogReplaced reports whether the log was removed, truncated, extended or
// swapped since it was loaded. The caller holds writeLock.
func (s *segment) isLogReplaced() (bool, error) {
	tail := s.getTail()
	log, logBytes, err := s.openLog(os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return tail != nil, nil
	} else if err != nil {
		return false, err
	}
	defer log.Close()
	if tail == nil || logBytes != tail.getEnd() {
		return logBytes != getLogEnd(tail), nil
	}
	isContained, err := s.containsLogEntry(log, logBytes, tail)
	return err == nil && !isContained, err
}

func (s *segment) readLog(item location) ([]byte, error) {
	log, err := s.fileSystem.OpenFile(s.getPathStem()+logSuffix, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	encoded := make([]byte, item.size)
	_, err = log.ReadAt(encoded, item.offset)
	return encoded, errors.Join(err, log.Close())
}

// isTailUnreadable distinguishes an unreadable log from a bad sector, by reading its last descriptor.
func (s *segment) isTailUnreadable() bool {
	tail := s.getTail()
	if tail == nil || s.isQuarantined {
		return false
	}
	_, err := s.readLog(location{offset: tail.offset, size: descriptorBytes})
	return isIOError(err)
}

// readItem reads the item at a location and passes it to decode, which fails only for a
// wrong checksum. If the item alone is damaged or unreadable, readItem withdraws it with tombstone,
// whose flags are the item's attachment flag, and returns an error that matches ErrDamaged.
func (s *segment) readItem(item location, tombstone *descriptor, decode func([]byte) error) error {
	encoded, err := s.readLog(item)
	if isIOError(err) && s.isTailUnreadable() {
		return s.setFailure(err)
	}
	attachmentFlag := tombstone.flags
	tombstone.flags, tombstone.offset = flagTombstone, item.logEntryOffset
	// An I/O error can be transient and a file can be put back, so only a wrong
	// checksum is recorded in the index.
	if err != nil {
		s.addUnreadable(unreadableLogEntry{tombstone: *tombstone, attachmentFlag: attachmentFlag, probe: item})
	} else if err = decode(encoded); err != nil {
		err = errors.Join(err, s.appendToIndex(*tombstone))
	} else {
		return nil
	}
	s.applyEntries(*tombstone)
	s.reportDamage(Range{tombstone.id.Number, tombstone.id.Number}, err)
	return fmt.Errorf("%w: %s%s at offset %d: %w", ErrDamaged, s.getPathStem(), logSuffix, item.offset, errors.Join(err, s.reloadIfReplaced()))
}

// reloadIfReplaced withdraws all items of a missing or swapped log at once. It
// does not wait for a writer, which makes the same check.
func (s *segment) reloadIfReplaced() error {
	select {
	case s.writeLock <- struct{}{}:
		defer s.unlockWrites()
		if s.isWritable {
			return s.prepareAppend()
		}
	default:
	}
	return nil
}

// prepareAppend loads the segment unless the catalog is known to describe the log. The caller holds writeLock.
func (s *segment) prepareAppend() error {
	if (s.isWritable || s.unpackCatalog()) && s.getFailure() == nil {
		isReplaced, err := s.isLogReplaced()
		if isReplaced {
			defer s.changes.recordChange(s.getRange())
		} else if err == nil {
			return nil
		}
	}
	return s.load()
}

func (s *segment) applyEntries(entries ...descriptor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range entries {
		entry := &entries[index]
		if s.catalog.isHeaderRestoredBy(entry) {
			s.changes.recordChange(Range{entry.id.Number, entry.id.Number})
		}
		s.catalog.applyEntry(entry)
		if !entry.hasFlag(flagTombstone) {
			s.tail = new(*entry)
			s.removeReplacedItems(entry)
		}
	}
}

func (s *segment) encodeEntries(entries []descriptor) []byte {
	encoded := make([]byte, 0, len(entries)*descriptorBytes)
	for index := range entries {
		encoded = appendDescriptor(encoded, &entries[index], s.seed)
	}
	return encoded
}

// appendToIndex appends index entries whose log entries are durable. It does not sync:
// load recovers a lost entry from the log, and a read repeats a lost tombstone.
func (s *segment) appendToIndex(entries ...descriptor) error {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	index, err := s.fileSystem.OpenFile(s.getPathStem()+indexSuffix, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	writtenBytes, err := index.WriteAt(s.encodeEntries(entries), s.indexBytes.Load())
	s.indexBytes.Add(int64(writtenBytes - writtenBytes%descriptorBytes))
	return errors.Join(err, index.Close())
}

// removeFiles deletes the segment from the disk.
func (s *segment) removeFiles() error {
	s.lockWrites()
	defer s.unlockWrites()
	s.isWritable, s.packedCatalog = false, nil
	for _, suffix := range []string{indexSuffix + vfs.TemporarySuffix, indexSuffix, logSuffix} {
		if err := vfs.RemoveIfExists(s.fileSystem, s.getPathStem()+suffix); err != nil {
			return err
		}
	}
	return s.fileSystem.SyncDirectory(filepath.Dir(s.getPathStem()))
}
