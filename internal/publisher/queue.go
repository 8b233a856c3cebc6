package publisher

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/vfs"
)

const uploadBufferBytes = 32 << 10

// submission is one file of the queue, named SEQUENCE-DIGEST.
type submission struct {
	sequence uint64
	length   int64
	digest   round.Hash

	// hash covers the first hashedBytes that Run has read back.
	hash        hash.Hash
	hashedBytes int64

	// finished is closed once reference or err is set.
	finished  chan struct{}
	reference round.Reference
	err       error
}

func newSubmission(sequence uint64, length int64, digest round.Hash) *submission {
	return &submission{sequence: sequence, length: length, digest: digest, hash: sha256.New(), finished: make(chan struct{})}
}

func (s *submission) getFileName() string { return fmt.Sprintf("%020d-%s", s.sequence, s.digest) }

// parseFileName is the inverse of getFileName. It returns nil for another file.
func parseFileName(name string, length int64) *submission {
	sequenceText, digestText, _ := strings.Cut(name, "-")
	var digest round.Hash
	sequence, err := strconv.ParseUint(sequenceText, 10, 63)
	if err == nil && digest.UnmarshalText([]byte(digestText)) == nil {
		if parsed := newSubmission(sequence, length, digest); parsed.getFileName() == name {
			return parsed
		}
	}
	return nil
}

// queue is the durable, bounded list of submissions.
type queue struct {
	fileSystem  vfs.FS
	directory   string
	maxBytes    int64
	uploadCount atomic.Uint64
	// wakeup has a value after a submission was appended.
	wakeup chan struct{}

	// appendMutex makes submissions durable and visible in sequence order. It
	// guards nextSequence.
	appendMutex  sync.Mutex
	nextSequence uint64

	mutex       sync.Mutex
	submissions []*submission
	// reservedCount and reservedBytes cover submissions and running uploads.
	reservedCount int
	reservedBytes int64
}

// openQueue deletes unfinished uploads and the submissions before recovered,
// which may be nil, and lists the others.
func openQueue(fileSystem vfs.FS, directory string, maxBytes int64, recovered *checkpoint) (*queue, error) {
	if err := vfs.MakeDirectories(fileSystem, directory); err != nil {
		return nil, err
	}
	// A killed process may have renamed a submission without this sync.
	if err := fileSystem.SyncDirectory(directory); err != nil {
		return nil, err
	}
	files, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return nil, err
	}
	q := &queue{fileSystem: fileSystem, directory: directory, maxBytes: maxBytes, wakeup: make(chan struct{}, 1)}
	var firstSequence uint64
	if recovered != nil {
		firstSequence, q.nextSequence = recovered.Start.Sequence, recovered.End.Sequence+1
	}
	for _, file := range files {
		switch found := parseFileName(file.Name(), file.Size()); {
		case found != nil && found.sequence >= firstSequence:
			q.submissions, q.nextSequence = append(q.submissions, found), max(q.nextSequence, found.sequence+1)
			q.reservedCount, q.reservedBytes = q.reservedCount+1, q.reservedBytes+found.length
		case found != nil || strings.HasSuffix(file.Name(), vfs.TemporarySuffix):
			if err := vfs.RemoveIfExists(fileSystem, filepath.Join(directory, file.Name())); err != nil {
				return nil, err
			}
		}
	}
	return q, nil
}

func (q *queue) getPath(queued *submission) string {
	return filepath.Join(q.directory, queued.getFileName())
}

func (q *queue) getUsage() (submissionCount int, byteCount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.reservedCount, q.reservedBytes
}

// reserveCapacity adds to the usage, unless that exceeds a limit.
func (q *queue) reserveCapacity(submissionCount int, byteCount int64) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.reservedCount+submissionCount > MaxSubmissionCount || q.reservedBytes+byteCount > q.maxBytes {
		return fmt.Errorf("%w: it holds %d of %d bytes in %d of %d submissions; try again after the next round",
			ErrQueueFull, q.reservedBytes, q.maxBytes, q.reservedCount, MaxSubmissionCount)
	}
	q.reservedCount, q.reservedBytes = q.reservedCount+submissionCount, q.reservedBytes+byteCount
	return nil
}

// releaseCapacity returns the reservation of one submission of byteCount bytes.
func (q *queue) releaseCapacity(byteCount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reservedCount, q.reservedBytes = q.reservedCount-1, q.reservedBytes-byteCount
}

// enqueue makes the content of source a durable submission, or returns the
// queued submission that has the same content.
func (q *queue) enqueue(ctx context.Context, source io.Reader) (*submission, error) {
	if err := q.reserveCapacity(1, 0); err != nil {
		return nil, err
	}
	uploadPath := filepath.Join(q.directory, fmt.Sprint("upload-", q.uploadCount.Add(1), vfs.TemporarySuffix))
	uploaded := newSubmission(0, 0, round.Hash{})
	var queued *submission
	err := q.writeUpload(ctx, uploadPath, source, uploaded)
	if err == nil {
		queued, err = q.appendSubmission(uploadPath, uploaded)
	}
	if queued != uploaded {
		q.releaseCapacity(uploaded.length)
		err = errors.Join(err, vfs.RemoveIfExists(q.fileSystem, uploadPath))
	}
	if errors.Is(err, syscall.ENOSPC) {
		err = fmt.Errorf("%w: %w", ErrQueueFull, err)
	}
	return queued, err
}

// writeUpload copies source to a synced file. It sets uploaded.length to the
// bytes that it reserved, also after an error.
func (q *queue) writeUpload(ctx context.Context, path string, source io.Reader, uploaded *submission) error {
	file, err := q.fileSystem.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	defer file.Close()
	digest, buffer := sha256.New(), make([]byte, uploadBufferBytes)
	for isFinished := false; !isFinished; {
		readBytes, err := source.Read(buffer)
		if isFinished = errors.Is(err, io.EOF); err != nil && !isFinished {
			return fmt.Errorf("read submission: %w", err)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		offset := uploaded.length
		if offset+int64(readBytes) > q.maxBytes {
			return fmt.Errorf("%w: the limit is %d bytes", ErrTooLarge, q.maxBytes)
		}
		if err := q.reserveCapacity(0, int64(readBytes)); err != nil {
			return err
		}
		uploaded.length += int64(readBytes)
		digest.Write(buffer[:readBytes])
		if _, err := file.WriteAt(buffer[:readBytes], offset); err != nil {
			return err
		}
	}
	if uploaded.length == 0 {
		return ErrEmpty
	}
	uploaded.digest = round.Hash(digest.Sum(nil))
	return file.Sync()
}

func (q *queue) appendSubmission(uploadPath string, uploaded *submission) (*submission, error) {
	q.appendMutex.Lock()
	defer q.appendMutex.Unlock()
	if duplicate := q.findSubmission(func(queued *submission) bool { return queued.digest == uploaded.digest }); duplicate != nil {
		return duplicate, nil
	}
	uploaded.sequence, q.nextSequence = q.nextSequence, q.nextSequence+1
	if err := q.fileSystem.Rename(uploadPath, q.getPath(uploaded)); err != nil {
		return nil, err
	}
	if err := q.fileSystem.SyncDirectory(q.directory); err != nil {
		return nil, errors.Join(err, q.fileSystem.Remove(q.getPath(uploaded)))
	}
	q.mutex.Lock()
	q.submissions = append(q.submissions, uploaded)
	q.mutex.Unlock()
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
	return uploaded, nil
}

// findSubmission returns the first submission that matches, or nil.
func (q *queue) findSubmission(matches func(*submission) bool) *submission {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.IndexFunc(q.submissions, matches); index >= 0 {
		return q.submissions[index]
	}
	return nil
}

// readSubmission fills buffer from offset on. With the submission's last byte it
// checks the digest of the bytes that it returned. Only Run calls it.
func (q *queue) readSubmission(queued *submission, offset int64, buffer []byte) error {
	file, err := q.fileSystem.OpenFile(q.getPath(queued), os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	if offset != queued.hashedBytes {
		queued.hash.Reset()
		if _, err := io.Copy(queued.hash, io.NewSectionReader(file, 0, offset)); err != nil {
			return err
		}
	}
	if _, err := file.ReadAt(buffer, offset); err != nil {
		return err
	}
	queued.hash.Write(buffer)
	queued.hashedBytes = offset + int64(len(buffer))
	if queued.hashedBytes >= queued.length && round.Hash(queued.hash.Sum(nil)) != queued.digest {
		return fmt.Errorf("%s does not match its digest", q.getPath(queued))
	}
	return nil
}

// finishSubmission removes a submission and gives its waiters the result. It
// returns the error of deleting the file, which the next Open repeats.
func (q *queue) finishSubmission(queued *submission, reference round.Reference, result error) error {
	q.mutex.Lock()
	q.submissions = slices.DeleteFunc(q.submissions, func(candidate *submission) bool { return candidate == queued })
	q.mutex.Unlock()
	q.releaseCapacity(queued.length)
	queued.reference, queued.err = reference, result
	close(queued.finished)
	return vfs.RemoveIfExists(q.fileSystem, q.getPath(queued))
}
