package store

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// maxGroupBytes bounds the column data of a group of several batches. A
	// larger commit releases the segment between groups, so a live commit waits
	// for at most one group of each other commit.
	maxGroupBytes = 4 << 20
	// flushBytes is the size at which encoded log entries are written to the log.
	flushBytes = 256 << 10
)

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// logEntry is a descriptor with the items that follow it.
type logEntry struct {
	descriptor
	// item is the encoded header or attachment.
	item []byte
	data [][]commitment.VerifiedChunk
}

// Commit implements Store. It takes one fsync for each group: the batches of
// one segment, up to maxGroupBytes of them. A batch is never split. The
// items of a batch that failed may still appear at the next Open.
func (d *Disk) Commit(batches ...Batch) error {
	if err := CheckBatches(batches); err != nil {
		return err
	}
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	if d.isClosed {
		return ErrClosed
	}
	return d.commitBatches(batches)
}

// commitBatches is Commit for a caller that holds closeMutex.
func (d *Disk) commitBatches(batches []Batch) error {
	if err := d.updateNewestHeader(batches, false); err != nil {
		return err
	}
	findSegment := func(index int) round.Number { return d.segments.getFirstRound(batches[index].Header.Number) }
	pending, batchErrors := make([]int, len(batches)), make([]error, len(batches))
	for index := range pending {
		pending[index] = index
	}
	slices.SortStableFunc(pending, func(a, b int) int { return cmp.Compare(findSegment(b), findSegment(a)) })
	for len(pending) > 0 {
		group, groupBytes := []Batch{batches[pending[0]]}, countDataBytes(batches[pending[0]])
		for _, index := range pending[1:] {
			groupBytes += countDataBytes(batches[index])
			if findSegment(index) != findSegment(pending[0]) || groupBytes > maxGroupBytes {
				break
			}
			group = append(group, batches[index])
		}
		refusals, err := d.commitGroup(group)
		if err == nil {
			for groupIndex, refusal := range refusals {
				batchErrors[pending[groupIndex]] = refusal
			}
			pending, err = pending[len(group):], d.updateNewestHeader(group, true)
		}
		if err != nil {
			err = fmt.Errorf("commit round %d: %w", group[0].Header.Number, err)
			for _, index := range pending {
				batchErrors[index] = err
			}
			return NewCommitError(append(batchErrors, err)) // pending may be empty.
		}
	}
	return NewCommitError(batchErrors)
}

func countDataBytes(batch Batch) (byteCount int) {
	for _, chunks := range batch.Columns {
		for _, chunk := range chunks {
			byteCount += len(chunk.Chunk().Data)
		}
	}
	return byteCount
}

// commitGroup returns one element of refusals for each batch, unless it fails.
func (d *Disk) commitGroup(batches []Batch) (refusals []error, err error) {
	target := d.segments.acquire(batches[0].Header.Number, true)
	if target == nil {
		// Every batch is pruned, so the plan reads no catalog.
		_, refusals = planLogEntries(batches, nil, 0, math.MaxUint64)
		return refusals, nil
	}
	defer d.segments.release(target)
	target.lockWrites()
	defer target.unlockWrites()
	if err := target.prepareAppend(); err != nil {
		return nil, err
	}
	var incomplete []round.ID
	target.mutex.RLock()
	for _, batch := range batches {
		incomplete = target.catalog.appendMissingLineages(incomplete, batch.Header.ID)
	}
	target.mutex.RUnlock()
	if err := target.loadLineages(incomplete); err != nil {
		return nil, err
	}
	// Pruning raises oldest before it takes writeLock, so a segment that it has
	// removed gets no log entry.
	oldest := d.segments.getOldest()
	target.mutex.RLock()
	logEntries, refusals := planLogEntries(batches, target.catalog, getLogEnd(target.tail), oldest)
	target.mutex.RUnlock()
	if len(logEntries) > 0 {
		if err := target.appendLogEntries(logEntries); err != nil {
			return nil, err
		}
		entries := make([]descriptor, len(logEntries))
		for index := range logEntries {
			entries[index] = logEntries[index].descriptor
		}
		target.applyEntries(entries...)
		// The log entries are durable, and the next load indexes them from the log.
		target.isWritable = target.appendToIndex(entries...) == nil
	}
	target.mutex.RLock()
	defer target.mutex.RUnlock()
	d.segments.raiseNewest(target.catalog.findNewest())
	return refusals, nil
}

// planLogEntries returns the log entries, from offset on, that hold what stored lacks.
func planLogEntries(batches []Batch, stored *catalog, offset int64, oldest round.Number) (logEntries []logEntry, refusals []error) {
	plannedVariants := map[round.Number][]Variant{}
	plannedHeaders := map[round.ID]bool{}
	for _, batch := range batches {
		id := batch.Header.ID
		variants, isPlanned := plannedVariants[id.Number]
		if !isPlanned && id.Number >= oldest {
			for _, variant := range stored.getVariants(id.Number) {
				variants = append(variants, variant.Variant)
				plannedHeaders[round.ID{Number: id.Number, Hash: variant.Hash}] = variant.hasHeader()
			}
		}
		plan, err := PlanBatch(batch, variants, oldest)
		refusals = append(refusals, err)
		if plan.IsSkipped {
			continue
		}
		for _, next := range newLogEntries(batch.Header, plan, !plannedHeaders[id]) {
			next.offset = offset
			if len(logEntries) == 0 {
				next.flags |= flagGroupStart
			}
			logEntries, offset = append(logEntries, next), next.getEnd()
		}
		plannedVariants[id.Number], plannedHeaders[id] = plan.UpdateVariants(variants), true
	}
	return logEntries, refusals
}

// newLogEntries returns the log entries that plan writes: of the seal, of the header, columns and verdict
// or sampling, and of the certificate. In that order, no torn write leaves a verdict without its seal.
func newLogEntries(header *round.Header, plan Plan, needsHeader bool) (logEntries []logEntry) {
	created := logEntry{descriptor: descriptor{
		id:               header.ID,
		releasedAt:       header.ReleasedAt,
		rowCount:         header.RowCount(),
		pinnedGroupCount: plan.Variant.PinnedGroupCount,
	}}
	if plan.Variant.HasTerm {
		created.flags = flagTerm
	}
	base := created
	logEntries = appendAttachment(logEntries, base, flagSeal, plan.Seal)
	if needsHeader {
		created.item, created.itemBytes = header.Encode(), len(header.Encode())+crc32.Size
	}
	created.data = plan.Columns
	for _, chunks := range plan.Columns {
		chunk := chunks[0].Chunk()
		created.columns.Add(chunk.Column)
		created.rowBytes = len(chunk.Data) / chunk.Rows.Count
	}
	if plan.Verdict != nil {
		created.flags, created.verdict = created.flags|flagVerdict, *plan.Verdict
		// Reads return the same value before and after a restart.
		created.verdict.AcceptedAt = decodeTime(appendTime(nil, plan.Verdict.AcceptedAt))
	}
	if sampling := plan.Sampling; sampling != nil {
		created.flags |= flagSampling
		created.verdict = Verdict{
			AcceptedAt:     decodeTime(appendTime(nil, sampling.SampledAt)),
			CustodyColumns: sampling.CustodyColumns, SampledColumns: sampling.SampledColumns,
		}
	}
	if needsHeader || len(plan.Columns) > 0 || created.hasFlag(flagVerdict|flagSampling) {
		logEntries = append(logEntries, created)
	}
	return appendAttachment(logEntries, base, flagCertificate, plan.Certificate)
}

// appendLogEntries makes logEntries durable. The caller holds writeLock.
func (s *segment) appendLogEntries(logEntries []logEntry) error {
	start, flag := logEntries[0].offset, os.O_WRONLY
	if start == 0 {
		flag |= os.O_CREATE
	}
	log, err := s.fileSystem.OpenFile(s.getPathStem()+logSuffix, flag)
	if directory := filepath.Dir(s.getPathStem()); errors.Is(err, fs.ErrNotExist) && s.fileSystem.MakeDirectory(directory) == nil {
		if err = s.fileSystem.SyncDirectory(filepath.Dir(directory)); err == nil {
			log, err = s.fileSystem.OpenFile(s.getPathStem()+logSuffix, flag)
		}
	}
	if err != nil {
		return err
	}
	defer log.Close()
	if err = s.writeLogEntries(log, logEntries); err == nil {
		err = log.Sync()
	}
	if err == nil && start == 0 {
		err = s.fileSystem.SyncDirectory(filepath.Dir(s.getPathStem()))
	}
	if err != nil {
		// Truncation returns the space. If it fails too, load handles the tail.
		s.isWritable, s.failedLogEntry = false, new(logEntries[0].descriptor)
		return errors.Join(err, log.Truncate(start))
	}
	s.failedLogEntry = nil
	s.logBytes.Store(logEntries[len(logEntries)-1].getEnd())
	return nil
}

func (s *segment) writeLogEntries(log vfs.File, logEntries []logEntry) error {
	pooled := writeBuffers.Get().(*[]byte)
	buffer, offset := (*pooled)[:0], logEntries[0].offset
	defer func() { *pooled = buffer; writeBuffers.Put(pooled) }()
	flushBuffer := func(minBytes int) error {
		if len(buffer) < minBytes {
			return nil
		}
		_, err := log.WriteAt(buffer, offset)
		buffer, offset = buffer[:0], offset+int64(len(buffer))
		return err
	}
	for index := range logEntries {
		next := &logEntries[index]
		buffer = appendDescriptor(buffer, &next.descriptor, s.seed)
		seed := s.seed
		if next.hasFlag(attachmentFlags) {
			seed = getAttachmentSeed(next.id, seed)
		}
		if next.itemBytes > 0 {
			buffer = appendChecksum(append(buffer, next.item...), len(buffer), seed)
		}
		for _, chunks := range next.data {
			buffer = commitment.AppendChecksummedColumn(buffer, chunks)
			if err := flushBuffer(flushBytes); err != nil {
				return err
			}
		}
	}
	return flushBuffer(1)
}
