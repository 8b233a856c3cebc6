package gateway

import (
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"net/http"
	"os"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/cobalt-relay/colonnade/internal/base/fairshare"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const (
	spoolBlockBytes = 16 << 10
	// All request bodies together use up to maxSpoolMemoryBytes, and then temporary files of up to maxSpoolFileBytes.
	maxSpoolMemoryBytes, maxSpoolFileBytes = 32 << 20, 1 << 30
)

var errSpoolFull = httpserver.NewError(http.StatusServiceUnavailable, "too_many_submissions",
	"the submissions in progress have more than %d bytes together, and this token has used up its share", maxSpoolFileBytes)

// bodyError is a failure to receive or keep a request's body, so no other publisher would succeed.
type bodyError struct{ response *httpserver.Error }

func (e *bodyError) Error() string { return e.response.Error() }

func (e *bodyError) Unwrap() error { return e.response }

// spoolBudget is shared by all spools. Only the files need shares, because they take what memory has no room for.
type spoolBudget struct {
	memory *semaphore.Weighted
	files  fairshare.Limiter
}

func newSpoolBudget() *spoolBudget {
	return &spoolBudget{memory: semaphore.NewWeighted(maxSpoolMemoryBytes), files: fairshare.Limiter{Limit: maxSpoolFileBytes}}
}

// spool keeps a request's body for a further attempt. It receives bytes only when a reader needs them,
// so a request that the publisher refuses occupies nothing. It is safe for concurrent use,
// because net/http may still read for an attempt that has ended.
type spool struct {
	budget *spoolBudget
	// key names the token whose share the file uses.
	key string

	mutex  sync.Mutex
	source io.Reader
	// The bytes are in blocks, of which only the last may be partial, and then in file.
	blocks    [][]byte
	file      *os.File
	fileBytes int64
	length    int64
	digest    hash.Hash
	// err is io.EOF, a *bodyError or os.ErrClosed once no further byte can arrive.
	err error
}

func newSpool(budget *spoolBudget, key string, source io.Reader) *spool {
	return &spool{budget: budget, key: key, source: source, digest: sha256.New()}
}

// newReader returns a reader from the first byte on.
func (s *spool) newReader() io.Reader { return &spoolReader{spool: s} }

type spoolReader struct {
	spool    *spool
	position int64
}

func (r *spoolReader) Read(buffer []byte) (count int, err error) {
	s := r.spool
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for r.position == s.length && s.err == nil {
		s.err = s.receiveBytes(buffer)
	}
	switch memoryBytes := s.length - s.fileBytes; {
	case r.position >= s.length:
		return 0, s.err
	case r.position < memoryBytes:
		count = copy(buffer, s.blocks[r.position/spoolBlockBytes][r.position%spoolBlockBytes:])
	default:
		count, err = s.file.ReadAt(buffer[:min(int64(len(buffer)), s.length-r.position)], r.position-memoryBytes)
		err = wrapFileError(err)
	}
	r.position += int64(count)
	return count, err
}

// receiveBytes reads source once, through buffer.
func (s *spool) receiveBytes(buffer []byte) error {
	count, readError := s.source.Read(buffer[:min(len(buffer), spoolBlockBytes-int(s.length%spoolBlockBytes))])
	if count > 0 {
		if err := s.appendBytes(buffer[:count]); err != nil {
			return err
		}
	}
	if readError == nil || readError == io.EOF { //nolint:errorlint // Only io.EOF itself ends a stream.
		return readError
	}
	return &bodyError{httpserver.ConvertError(errors.Join(readError, errIncompleteBody), incompleteBodyMapping)}
}

var (
	errIncompleteBody     = errors.New("the request's body is incomplete")
	incompleteBodyMapping = httpserver.ErrorMapping{Cause: errIncompleteBody, StatusCode: http.StatusBadRequest, Code: "bad_request"}
)

// appendBytes takes data that does not cross the end of a block.
func (s *spool) appendBytes(data []byte) error {
	hasSpace := s.file == nil && s.length%spoolBlockBytes > 0
	if s.file == nil && !hasSpace && s.budget.memory.TryAcquire(spoolBlockBytes) {
		s.blocks, hasSpace = append(s.blocks, make([]byte, 0, spoolBlockBytes)), true
	}
	if hasSpace {
		s.blocks[len(s.blocks)-1] = append(s.blocks[len(s.blocks)-1], data...)
	} else if err := s.appendToFile(data); err != nil {
		return err
	}
	s.digest.Write(data)
	s.length += int64(len(data))
	return nil
}

func (s *spool) appendToFile(data []byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "colonnade-gateway-"); err != nil {
			return wrapFileError(err)
		}
		_ = os.Remove(s.file.Name()) // Where an open file can be deleted, a killed process leaves none behind. Otherwise close deletes it.
	}
	if !s.budget.files.TryAcquire(s.key, int64(len(data))) {
		return &bodyError{errSpoolFull}
	}
	if _, err := s.file.Write(data); err != nil {
		s.budget.files.Release(s.key, int64(len(data)))
		return wrapFileError(err)
	}
	s.fileBytes += int64(len(data))
	return nil
}

func wrapFileError(err error) error {
	if err == nil {
		return nil
	}
	return &bodyError{httpserver.NewError(http.StatusServiceUnavailable, "disk_failure", "the gateway cannot keep the body in a temporary file: %v", err)}
}

// receiveAll receives the rest of the body, and describes all of it.
func (s *spool) receiveAll() (length int64, digest round.Hash, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for buffer := make([]byte, spoolBlockBytes); s.err == nil; {
		s.err = s.receiveBytes(buffer)
	}
	if s.err != io.EOF { //nolint:errorlint // Only io.EOF itself ends a stream.
		return 0, digest, s.err
	}
	return s.length, round.Hash(s.digest.Sum(nil)), nil
}

// getFailure returns the *bodyError that has ended the body, or nil.
func (s *spool) getFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isBodyError(s.err) {
		return s.err
	}
	return nil
}

// close waits for a running read of source, and makes all later reads fail.
func (s *spool) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.budget.memory.Release(int64(len(s.blocks)) * spoolBlockBytes)
	s.budget.files.Release(s.key, s.fileBytes)
	if s.file != nil {
		_, _ = s.file.Close(), os.Remove(s.file.Name()) // The file was only a copy, and is usually deleted already.
	}
	s.blocks, s.file, s.fileBytes, s.length, s.err = nil, nil, 0, 0, os.ErrClosed
}
