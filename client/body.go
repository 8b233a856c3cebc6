package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// minAnnouncedBytes is the least length that an upload announces. It is the lowest queue
// limit, and above the false sizes of the files in /proc and /sys.
const minAnnouncedBytes = 1 << 20

// maxBufferedBytes is the largest stream that is copied to memory, so that it needs no temporary directory.
const maxBufferedBytes = 16 << 20

// streamDetachTimeout bounds the wait for a running Read of a stream, which blocks while its producer is idle.
const streamDetachTimeout = time.Second

// hashingReader is safe for concurrent use, because net/http may read a body after Do returns.
type hashingReader struct {
	source     io.Reader
	isSeekable bool
	ctx        context.Context
	// readSemaphore is held during a Read.
	readSemaphore chan struct{}
	isDetached    atomic.Bool
	digestMutex   sync.Mutex
	digest        hash.Hash
	// length can be read while a Read blocks.
	length atomic.Int64
	// announcedLength is the result of fixLength.
	announcedLength int64
	hasReachedEOF   atomic.Bool
	// onComplete, if not nil, is called before Read returns the end of the body. Its error replaces that.
	onComplete func(ctx context.Context, digest [sha256.Size]byte) error
}

func newHashingReader(ctx context.Context, source io.Reader) *hashingReader {
	return &hashingReader{ctx: ctx, source: source, digest: sha256.New(), readSemaphore: make(chan struct{}, 1)}
}

// fixLength returns the length of a large file, and otherwise 0, so that the publisher can refuse
// it before the upload. Bytes that are appended later are not read. It must precede Read.
// If the file still starts with the bytes of earlier, it ends after those.
func (r *hashingReader) fixLength(earlier uploadSummary) (int64, error) {
	seeker, start, isSeekable := getPosition(r.source)
	if r.isSeekable = isSeekable; !isSeekable {
		return 0, nil
	}
	if earlier.length > 0 && earlier.isPrefixOf(r.ctx, seeker) {
		r.source, r.announcedLength = io.LimitReader(seeker, earlier.length), earlier.length
	} else if end, err := seeker.Seek(0, io.SeekEnd); err == nil && end-start >= minAnnouncedBytes {
		r.source, r.announcedLength = io.LimitReader(seeker, end-start), end-start
	}
	_, err := seeker.Seek(start, io.SeekStart)
	return r.announcedLength, err
}

func getPosition(data io.Reader) (seeker io.ReadSeeker, position int64, isSeekable bool) {
	seeker, isSeekable = data.(io.ReadSeeker)
	if !isSeekable {
		return nil, 0, false
	}
	position, err := seeker.Seek(0, io.SeekCurrent)
	return seeker, position, err == nil
}

func (r *hashingReader) Read(buffer []byte) (int, error) {
	r.readSemaphore <- struct{}{}
	defer func() { <-r.readSemaphore }()
	if r.isDetached.Load() {
		return 0, io.ErrClosedPipe
	}
	count, err := r.source.Read(buffer)
	r.digestMutex.Lock()
	defer r.digestMutex.Unlock()
	r.digest.Write(buffer[:count])
	switch length := r.length.Add(int64(count)); {
	case r.ctx.Err() != nil: // What canceled the call may also have ended the source early.
		err = r.ctx.Err()
	case err != nil && err != io.EOF: //nolint:errorlint // Only io.EOF itself ends a stream.
		err = fmt.Errorf("%w: %w", errSource, err)
	case err != nil && length < r.announcedLength:
		err = fmt.Errorf("%w: it shrank from %d to %d bytes during the upload", errSource, r.announcedLength, length)
	case err != nil:
		r.hasReachedEOF.Store(true)
	}
	if r.onComplete != nil && r.isComplete() {
		if err := r.onComplete(r.ctx, [sha256.Size]byte(r.digest.Sum(nil))); err != nil {
			return 0, err
		}
	}
	return count, err
}

// isComplete reports whether the publisher may have received the whole body.
func (r *hashingReader) isComplete() bool {
	return r.hasReachedEOF.Load() || r.announcedLength > 0 && r.length.Load() == r.announcedLength
}

type uploadSummary struct {
	length int64
	digest [sha256.Size]byte
}

// isPrefixOf reads up to s.length bytes of source, and reports whether s describes them.
func (s uploadSummary) isPrefixOf(ctx context.Context, source io.Reader) bool {
	prefix := newHashingReader(ctx, source)
	_, err := io.CopyN(io.Discard, prefix, s.length)
	_, digest := prefix.getSummary()
	return err == nil && digest == s.digest
}

// detachSource makes later reads fail, and waits for a running one. For a stream, it waits at most streamDetachTimeout.
func (r *hashingReader) detachSource() {
	r.isDetached.Store(true)
	var timeout <-chan time.Time
	if !r.isSeekable {
		timeout = time.After(streamDetachTimeout)
	}
	select {
	case r.readSemaphore <- struct{}{}:
		<-r.readSemaphore
	case <-timeout:
	}
}

func (r *hashingReader) getSummary() (length int64, digest [sha256.Size]byte) {
	r.digestMutex.Lock()
	defer r.digestMutex.Unlock()
	return r.length.Load(), [sha256.Size]byte(r.digest.Sum(nil))
}

// makeSeekable returns data and its position, or else a copy that release deletes.
func makeSeekable(ctx context.Context, data io.Reader) (source io.ReadSeeker, start int64, release func(), err error) {
	if seeker, position, isSeekable := getPosition(data); isSeekable {
		return seeker, position, func() {}, nil
	}
	var buffer bytes.Buffer
	if err := copyStream(ctx, &buffer, io.LimitReader(data, maxBufferedBytes+1)); err != nil {
		return nil, 0, nil, err
	}
	if buffer.Len() <= maxBufferedBytes {
		return bytes.NewReader(buffer.Bytes()), 0, func() {}, nil
	}
	file, release, err := createTemporaryFile()
	if err != nil {
		return nil, 0, nil, err
	}
	if err := copyStream(ctx, file, io.MultiReader(&buffer, data)); err != nil {
		release()
		return nil, 0, nil, err
	}
	return file, 0, release, nil
}

func createTemporaryFile() (_ *os.File, deleteFile func(), _ error) {
	file, err := os.CreateTemp("", "colonnade-upload-")
	if err != nil {
		return nil, nil, fmt.Errorf("copy a stream of over %d bytes to a temporary file: %w", maxBufferedBytes, err)
	}
	// Where an open file can be deleted, a killed process leaves no copy behind.
	isDeleted := os.Remove(file.Name()) == nil
	return file, func() {
		file.Close()
		if !isDeleted {
			os.Remove(file.Name())
		}
	}, nil
}

// copyStream returns when ctx ends, even if a Read blocks. destination may then still get one Write.
func copyStream(ctx context.Context, destination io.Writer, source io.Reader) error {
	stream, copied := newHashingReader(ctx, source), make(chan error, 1)
	go func() {
		_, err := io.Copy(destination, stream)
		copied <- err
	}()
	select {
	case err := <-copied:
		return err
	case <-ctx.Done():
		stream.detachSource()
		return ctx.Err()
	}
}
