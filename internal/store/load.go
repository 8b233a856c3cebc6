package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const rewriteBufferBytes = 1 << 20

// loader builds a segment's catalog from its index, and from its log wherever
// the index has no valid entry.
type loader struct {
	*segment
	// log is nil if the file does not exist.
	log     vfs.File
	logSize int64

	result  *catalog
	entries []descriptor
	last    *descriptor
	// lostVerdicts are the index entries, apart from entries, that stand for a verdict which the log has lost.
	lostVerdicts []descriptor
	// isIndexStale is true if the index file differs from entries.
	isIndexStale bool
	// hasLoss is true if the files lack an item that they have held.
	hasLoss bool
}

// load replaces the catalog with what the files hold, and repairs the files so
// that log entries can be appended. If only the repair fails, the segment is loaded
// but not writable. Any other error becomes its failure. The caller holds writeLock.
func (s *segment) load() error {
	s.isWritable, s.packedCatalog = false, nil
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	l := loader{segment: s, result: newCatalog(s.first, s.roundCount, s.isOwnCustody)}
	var err error
	l.log, l.logSize, err = s.openLog(os.O_RDONLY)
	if err == nil {
		defer l.log.Close()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return s.setFailure(err)
	}

	lastGroup, err := l.replayFiles()
	if err != nil {
		return s.setFailure(fmt.Errorf("load %s: %w", s.getPathStem(), err))
	}
	l.hasLoss = l.logSize < s.logBytes.Swap(l.logSize) || l.hasLoss
	if failed := s.failedLogEntry; failed != nil && len(lastGroup) > 0 && lastGroup[0].offset == failed.offset && lastGroup[0].id == failed.id {
		lastGroup = nil // Commit has reported these log entries as not stored.
	}
	if err = l.recoverLastGroup(l.adoptSyncedEntries(lastGroup)); err == nil && l.isIndexStale {
		// The rewrite is durable, or stale entries could return after a power
		// loss and hide the log entries that are appended at their offsets.
		encoded := s.encodeEntries(slices.Concat(l.lostVerdicts, l.entries))
		if err = vfs.WriteFile(s.fileSystem, s.getPathStem()+indexSuffix, encoded); err == nil {
			s.indexBytes.Store(int64(len(encoded)))
		}
	}
	if l.last != nil {
		// The copy lets the slice of entries be collected.
		l.last = new(*l.last)
	}
	s.mutex.Lock()
	if s.catalog != nil && len(s.catalog.unsyncedRounds) > 0 && len(l.result.unsyncedRounds) == 0 {
		defer s.changes.recordChange(s.getRange())
	}
	s.catalog, s.tail, s.lostVerdicts = l.result, l.last, l.lostVerdicts
	for _, withdrawn := range s.unreadable {
		s.catalog.applyEntry(&withdrawn.tombstone)
	}
	s.mutex.Unlock()
	_ = s.setFailure(nil)
	if l.hasLoss {
		s.reportDamage(s.getRange(), nil)
	}
	if err != nil {
		return fmt.Errorf("repair %s: %w", s.getPathStem(), err)
	}
	s.isWritable = true
	return nil
}

// replayFiles applies every log entry that is known to be durable. It returns the
// intact log entries of the log's last group, if the index lacks them.
func (l *loader) replayFiles() (lastGroup []descriptor, err error) {
	indexed, err := l.readIndex()
	if err != nil {
		return nil, err
	}
	if indexed, err = l.trimIndex(indexed); err != nil {
		return nil, err
	}
	if err := l.replayIndex(indexed); err != nil {
		return nil, err
	}
	logEntries, err := l.scanDescriptors(l.logSize)
	if err != nil {
		return nil, err
	}
	groupStart := 0
	for index := range logEntries {
		if logEntries[index].hasFlag(flagGroupStart) {
			groupStart = index
		}
	}
	if err := l.adoptLogEntries(logEntries[:groupStart]); err != nil {
		return nil, err
	}
	// Damage in the last group is a torn write, which was never confirmed.
	for index := groupStart; index < len(logEntries); index++ {
		if tombstone, err := l.findDamage(&logEntries[index]); err != nil || tombstone != nil {
			return logEntries[groupStart:index], err
		}
	}
	return logEntries[groupStart:], nil
}

// readIndex returns the valid entries of the index file.
func (l *loader) readIndex() ([]descriptor, error) {
	encoded, err := vfs.ReadFile(l.fileSystem, l.getPathStem()+indexSuffix)
	var pathError *fs.PathError
	switch {
	case errors.As(err, &pathError) && pathError.Op == "read" && (l.isQuarantined || !errors.Is(err, vfs.ErrReadTimeout)):
		// The log replaces an index with an unreadable sector. A timeout does not show that there is one.
		l.isIndexStale = true
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	}
	l.indexBytes.Store(int64(len(encoded) - len(encoded)%descriptorBytes))
	entries := make([]descriptor, 0, len(encoded)/descriptorBytes)
	for encodedEntry := range slices.Chunk(encoded, descriptorBytes) {
		switch entry, isValid := l.decodeEntry(encodedEntry); {
		case !isValid:
			l.isIndexStale = true
		case entry.flags == flagsLostVerdict:
			l.lostVerdicts = append(l.lostVerdicts, entry)
		default:
			entries = append(entries, entry)
		}
	}
	l.entries = make([]descriptor, 0, len(entries))
	return entries, nil
}

func (l *loader) decodeEntry(encoded []byte) (descriptor, bool) {
	entry, isValid := decodeDescriptor(encoded, l.seed)
	return entry, isValid && l.result.covers(entry.id.Number)
}

// trimIndex drops the index entries after the last log entry that the log confirms. That
// handles a log that is missing, truncated, older than its index or swapped.
func (l *loader) trimIndex(entries []descriptor) ([]descriptor, error) {
	keptCount := len(entries)
	for index := len(entries) - 1; index >= 0; index-- {
		if entries[index].hasFlag(flagTombstone) {
			continue
		}
		isContained, err := l.containsLogEntry(l.log, l.logSize, &entries[index])
		if err != nil && !l.isQuarantined {
			return nil, err
		}
		// An I/O error does not disprove an entry, and every read is checked.
		if isContained || err != nil {
			break
		}
		keptCount, l.isIndexStale, l.hasLoss = index, true, true
		if id := entries[index].id; entries[index].hasFlag(flagVerdict) && !hasRound(l.lostVerdicts, id.Number) {
			l.lostVerdicts = append(l.lostVerdicts, descriptor{flags: flagsLostVerdict, id: id})
		}
	}
	return entries[:keptCount], nil //nolint:nilerr // A quarantined log is read item by item.
}

func hasRound(entries []descriptor, number round.Number) bool {
	return slices.ContainsFunc(entries, func(entry descriptor) bool { return entry.id.Number == number })
}

// replayIndex applies entries, and scans the log wherever they leave a gap.
func (l *loader) replayIndex(entries []descriptor) error {
	for index := range entries {
		entry := &entries[index]
		switch end := getLogEnd(l.last); {
		case entry.hasFlag(flagTombstone) && entry.offset < end:
		case entry.hasFlag(flagTombstone) || entry.offset < end || entry.getEnd() > l.logSize:
			l.isIndexStale = true
			continue
		case entry.offset > end:
			logEntries, err := l.scanDescriptors(entry.offset)
			if err == nil {
				err = l.adoptLogEntries(logEntries)
			}
			if err != nil {
				return err
			}
			l.hasLoss = l.hasLoss || l.isIndexStale && getLogEnd(l.last) < entry.offset
		}
		l.addEntry(entry)
	}
	return nil
}

func (l *loader) addEntry(entry *descriptor) {
	l.entries = append(l.entries, *entry)
	l.result.applyEntry(entry)
	if !entry.hasFlag(flagTombstone) {
		l.last = entry
	}
}

// scanDescriptors returns the consecutive log entries from the last applied one up
// to limit. It never searches for a descriptor after an invalid one, because
// published data could imitate it.
func (l *loader) scanDescriptors(limit int64) ([]descriptor, error) {
	var logEntries []descriptor
	encoded := make([]byte, descriptorBytes)
	for offset := getLogEnd(l.last); offset+descriptorBytes <= limit; {
		if _, err := l.log.ReadAt(encoded, offset); err != nil {
			return nil, err
		}
		logEntry, isValid := l.decodeEntry(encoded)
		if !isValid || logEntry.hasFlag(flagTombstone) || logEntry.offset != offset || logEntry.getEnd() > limit {
			break
		}
		logEntries, offset = append(logEntries, logEntry), logEntry.getEnd()
	}
	return logEntries, nil
}

// adoptLogEntries checks every item of durable log entries that have no index entry,
// and applies those that are intact.
func (l *loader) adoptLogEntries(logEntries []descriptor) error {
	for index := range logEntries {
		logEntry := &logEntries[index]
		tombstone, err := l.findDamage(logEntry)
		if err != nil {
			return err
		}
		l.addEntry(logEntry)
		l.isIndexStale = true
		if tombstone != nil {
			l.addEntry(tombstone)
			l.hasLoss = true
		}
	}
	return nil
}

// findDamage returns a tombstone for the items of logEntry that fail their
// checksum, or nil if there are none.
func (l *loader) findDamage(logEntry *descriptor) (*descriptor, error) {
	tombstone := descriptor{flags: flagTombstone, id: logEntry.id, offset: logEntry.offset}
	if logEntry.itemBytes > 0 {
		encoded := make([]byte, logEntry.itemBytes)
		if _, err := l.log.ReadAt(encoded, logEntry.offset+descriptorBytes); err != nil {
			return nil, err
		}
		var err error
		if logEntry.hasFlag(attachmentFlags) {
			_, err = decodeAttachment(logEntry.id, encoded, l.seed)
		} else {
			_, err = decodeStoredHeader(logEntry.id, encoded, l.seed)
		}
		if err != nil {
			tombstone.itemBytes = logEntry.itemBytes
		}
	}
	checksummed, offset := make([]byte, logEntry.getColumnBytes()), logEntry.getColumnsOffset()
	for column := range logEntry.columns.All() {
		if _, err := l.log.ReadAt(checksummed, offset); err != nil {
			return nil, err
		}
		if _, err := commitment.DecodeChecksummedColumn(logEntry.id, column, logEntry.rowCount, checksummed); err != nil {
			tombstone.columns.Add(column)
		}
		offset += int64(len(checksummed))
	}
	if tombstone.itemBytes == 0 && tombstone.columns.IsEmpty() {
		return nil, nil
	}
	return &tombstone, nil
}

// adoptSyncedEntries applies those of lastGroup that this process has synced, and returns the others.
// A rewrite would need space on a copy-on-write file system.
func (l *loader) adoptSyncedEntries(lastGroup []descriptor) []descriptor {
	tail := l.getTail()
	syncedCount := 1 + slices.IndexFunc(lastGroup, func(entry descriptor) bool {
		return tail != nil && entry.offset == tail.offset && entry.id == tail.id
	})
	for index := range syncedCount {
		l.addEntry(&lastGroup[index])
		l.isIndexStale = true
	}
	return lastGroup[syncedCount:]
}

// recoverLastGroup applies logEntries and truncates what follows them. They may be
// readable without being durable, after a killed process or a failed fsync, so
// they are written and synced again first.
func (l *loader) recoverLastGroup(logEntries []descriptor) error {
	start := getLogEnd(l.last)
	if start == l.logSize {
		return nil
	}
	end := start
	if len(logEntries) > 0 {
		end = logEntries[len(logEntries)-1].getEnd()
	}
	if err := l.rewriteTail(start, end); err != nil {
		for index := range logEntries {
			l.result.unsyncedRounds = append(l.result.unsyncedRounds, logEntries[index].id.Number)
		}
		return err
	}
	l.logBytes.Store(end)
	for index := range logEntries {
		l.addEntry(&logEntries[index])
		l.isIndexStale = true
	}
	return nil
}

// rewriteTail makes the bytes in [start, end) durable and the last of the log.
func (l *loader) rewriteTail(start, end int64) error {
	log, err := l.fileSystem.OpenFile(l.getPathStem()+logSuffix, os.O_WRONLY)
	if err != nil {
		return err
	}
	defer log.Close()
	buffer := make([]byte, min(rewriteBufferBytes, end-start))
	for offset := start; offset < end; offset += rewriteBufferBytes {
		buffer = buffer[:min(rewriteBufferBytes, end-offset)]
		if _, err := l.log.ReadAt(buffer, offset); err != nil {
			return err
		}
		if _, err := log.WriteAt(buffer, offset); err != nil {
			return err
		}
	}
	if err := log.Truncate(end); err != nil {
		return err
	}
	if err := log.Sync(); err != nil {
		return err
	}
	return l.fileSystem.SyncDirectory(filepath.Dir(l.getPathStem()))
}
