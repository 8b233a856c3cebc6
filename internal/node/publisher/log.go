package publisher

import (
	"cmp"
	"encoding/binary"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

const (
	logNameFormat = "submissions-%010d.log"
	// logSegmentBytes is the size from which a segment takes no further write.
	logSegmentBytes = 16 << 20
	// storedEntryBytes is the size of an entry's length and digest.
	storedEntryBytes = 8 + 32
)

// logChange is the text of a frame of the submission log. It has one field.
type logChange struct {
	// Queued starts each segment, and lists the submissions of earlier segments that are still queued.
	// So no segment needs those before it, and any without a queued submission can be deleted.
	Queued  *[]uint64           `json:"queued,omitempty"`
	Added   *submissionMetadata `json:"added,omitempty"`
	Removed []uint64            `json:"removed,omitempty"`
}

// submissionMetadata describes a submission. The frame's data has the entries of a batch, and then the bytes unless File has them.
type submissionMetadata struct {
	Sequence   uint64       `json:"sequence"`
	Namespace  string       `json:"namespace"`
	Length     int64        `json:"length"`
	Digest     round.Hash   `json:"digest"`
	Key        round.Hash   `json:"key"`
	AfterRound round.Number `json:"after_round"`
	TokenID    tokens.ID    `json:"token_id"`
	File       string       `json:"file,omitempty"`
}

// logWrite is one caller's change of the log.
type logWrite struct {
	// added may be nil. inline is its bytes, unless it has a file.
	added   *storedSubmission
	inline  []byte
	removed []uint64
}

// commitGroup is the writes that share one sync.
type commitGroup struct {
	writes     []logWrite
	isFinished bool
	err        error
}

// submissionLog is the durable list of the queued submissions. Callers that arrive during
// a sync form the next group, which one of them writes. It is safe for concurrent use.
type submissionLog struct {
	// changed is signaled when a group has finished. Its lock guards next and isWriting.
	changed   *sync.Cond
	next      *commitGroup
	isWriting bool

	// The other fields belong to the caller that writes.
	writer segmentWriter
	// segments has the segment of each queued submission, and queuedCounts their number for each segment that may exist.
	segments     map[uint64]uint64
	queuedCounts map[uint64]int
}

// openLog reads the segments among entries. It returns the queued submissions in order, and a sequence that no frame has.
func openLog(options Options, entries []fs.FileInfo) (l *submissionLog, _ []*storedSubmission, nextSequence uint64, _ error) {
	l = &submissionLog{
		changed: sync.NewCond(new(sync.Mutex)), next: &commitGroup{}, writer: segmentWriter{options: options, nameFormat: logNameFormat},
		segments: map[uint64]uint64{}, queuedCounts: map[uint64]int{},
	}
	queued := map[uint64]*storedSubmission{}
	for _, number := range l.writer.listSegments(entries) {
		content, err := vfs.ReadFile(options.FS, l.writer.getPath(number))
		if err != nil {
			return nil, nil, 0, err
		}
		l.queuedCounts[number] = 0
		for change, data := range decodeFrames[logChange](content) {
			if change.Queued != nil {
				maps.DeleteFunc(queued, func(sequence uint64, _ *storedSubmission) bool {
					_, isListed := slices.BinarySearch(*change.Queued, sequence)
					return !isListed
				})
			}
			for _, sequence := range change.Removed {
				delete(queued, sequence)
			}
			if added := l.decodeSubmission(change.Added, data, number); added != nil {
				queued[added.Sequence], l.segments[added.Sequence], nextSequence = added, number, max(nextSequence, added.Sequence+1)
			}
		}
	}
	maps.DeleteFunc(l.segments, func(sequence, _ uint64) bool { return queued[sequence] == nil })
	for _, number := range l.segments {
		l.queuedCounts[number]++
	}
	return l, slices.SortedFunc(maps.Values(queued), func(a, b *storedSubmission) int { return cmp.Compare(a.Sequence, b.Sequence) }), nextSequence, nil
}

// decodeSubmission returns nil unless metadata and data describe a valid submission of segment number.
func (l *submissionLog) decodeSubmission(metadata *submissionMetadata, data frameData, number uint64) *storedSubmission {
	if metadata == nil || metadata.Length <= 0 || round.CheckNamespace(metadata.Namespace) != nil {
		return nil
	}
	stored := &storedSubmission{Submission: publishing.Submission{
		Sequence: metadata.Sequence, Namespace: metadata.Namespace, Length: metadata.Length, Digest: metadata.Digest,
		Key: metadata.Key, AfterRound: metadata.AfterRound, TokenID: metadata.TokenID,
	}}
	entries := data.bytes
	switch inlineOffset := int64(len(entries)) - metadata.Length; {
	case isDataFile(metadata.File):
		stored.path, stored.hasFile = filepath.Join(l.writer.options.Directory, metadata.File), true
	case inlineOffset >= 0 && metadata.Length <= blockBytes:
		stored.path, stored.offset = l.writer.getPath(number), data.end-metadata.Length
		entries, stored.checksums = entries[:inlineOffset], []uint64{xxhash.Sum64(entries[inlineOffset:])}
	default:
		return nil
	}
	remainingBytes := metadata.Length
	for ; len(entries) >= storedEntryBytes; entries = entries[storedEntryBytes:] {
		entry := publishing.Entry{Length: int64(binary.BigEndian.Uint64(entries)), Digest: round.Hash(entries[8:])}
		if entry.Length <= 0 || entry.Length > remainingBytes {
			return nil
		}
		stored.Entries, remainingBytes = append(stored.Entries, entry), remainingBytes-entry.Length
	}
	if stored.Entries != nil && remainingBytes != 0 {
		return nil
	}
	return stored
}

func appendSubmission(frames []byte, added *storedSubmission, inline []byte) []byte {
	metadata := &submissionMetadata{added.Sequence, added.Namespace, added.Length, added.Digest, added.Key, added.AfterRound, added.TokenID, ""}
	if added.hasFile {
		metadata.File = filepath.Base(added.path)
	}
	entries := make([]byte, 0, len(added.Entries)*storedEntryBytes)
	for _, entry := range added.Entries {
		entries = append(binary.BigEndian.AppendUint64(entries, uint64(entry.Length)), entry.Digest[:]...)
	}
	return appendFrame(frames, logChange{Added: metadata}, entries, inline)
}

// commitWrite returns once write is durable. It sets the location of inline bytes. After an error, the
// submission is not added and the others are removed, but a restart before the next write may undo either.
func (l *submissionLog) commitWrite(write logWrite) error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	group := l.next
	group.writes = append(group.writes, write)
	for l.isWriting && !group.isFinished {
		l.changed.Wait()
	}
	if !group.isFinished {
		l.next, l.isWriting = &commitGroup{}, true
		l.changed.L.Unlock()
		err := l.writeGroup(group.writes)
		l.changed.L.Lock()
		group.err, group.isFinished, l.isWriting = err, true, false
		l.changed.Broadcast()
	}
	return group.err
}

func (l *submissionLog) writeGroup(writes []logWrite) error {
	var removed []uint64
	for _, write := range writes {
		for _, sequence := range write.removed {
			if number, isQueued := l.segments[sequence]; isQueued {
				removed = append(removed, sequence)
				l.queuedCounts[number]--
				delete(l.segments, sequence)
			}
		}
	}
	additions := slices.DeleteFunc(writes, func(write logWrite) bool { return write.added == nil })
	if len(additions) == 0 && len(l.segments) == 0 { // This needs no write, and so also frees a full disk.
		l.writer.endSegment()
		if l.deleteUnusedSegments() && l.writer.options.FS.SyncDirectory(l.writer.options.Directory) == nil {
			return nil
		}
	}
	if l.writer.writtenBytes >= logSegmentBytes {
		l.writer.endSegment()
	}
	var frames []byte
	if l.writer.writtenBytes == 0 {
		frames = appendFrame(frames, logChange{Queued: new(append([]uint64{}, slices.Sorted(maps.Keys(l.segments))...))})
	} else if len(removed) > 0 {
		frames = appendFrame(frames, logChange{Removed: removed})
	}
	number := l.writer.number
	for _, write := range additions {
		if frames = appendSubmission(frames, write.added, write.inline); !write.added.hasFile {
			write.added.path, write.added.offset = l.writer.getPath(number), l.writer.writtenBytes+int64(len(frames)-len(write.inline))
		}
	}
	l.queuedCounts[number] += 0
	if err := l.writer.writeFrames(frames); err != nil {
		return err
	}
	for _, write := range additions {
		l.segments[write.added.Sequence] = number
		l.queuedCounts[number]++
	}
	l.deleteUnusedSegments()
	return nil
}

// deleteUnusedSegments deletes those without a queued submission, except the one that takes
// the next write, and reports whether it could. A later call tries again.
func (l *submissionLog) deleteUnusedSegments() bool {
	for _, number := range slices.Sorted(maps.Keys(l.queuedCounts)) {
		if l.queuedCounts[number] > 0 || number == l.writer.number && l.writer.writtenBytes > 0 {
			continue
		}
		if vfs.RemoveIfExists(l.writer.options.FS, l.writer.getPath(number)) != nil {
			return false // A later segment may be all that removes its submissions.
		}
		delete(l.queuedCounts, number)
	}
	return true
}
