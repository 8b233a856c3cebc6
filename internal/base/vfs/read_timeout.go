package vfs

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"slices"
	"sync"
	"time"
)

// ErrReadTimeout reports that a read, this one or an earlier one, has not returned in time.
var ErrReadTimeout = errors.New("a read has not returned")

const (
	// timeoutStepCount timers make up a timeout, so that a pause of the process counts as one of them.
	timeoutStepCount = 10
	// maxAbandonedCount running calls of one file, each of which occupies a thread, make all its reads fail.
	maxAbandonedCount = 16
)

// timeoutFS is the result of WithReadTimeout.
type timeoutFS struct {
	FS
	getTimeout func() time.Duration
	// buffers holds a *[]byte for each read, because an abandoned one must not write to its caller's buffer.
	buffers sync.Pool

	mutex sync.Mutex
	// abandoned holds, by path, the calls that have timed out and may still be running.
	abandoned map[string][]fileCall
}

// fileCall reads the bytes in [start, end) of a file, or opens it.
type fileCall struct {
	operation  string
	start, end int64
	finished   chan struct{}
}

type timeoutFile struct {
	File
	owner *timeoutFS
	path  string
}

// WithReadTimeout returns fileSystem with a timeout on opening a file as os.O_RDONLY, and on reading it. While an
// abandoned call is running, those for the same bytes fail at once. A file that is opened while getTimeout returns 0 has no timeout.
func WithReadTimeout(fileSystem FS, getTimeout func() time.Duration) FS {
	return &timeoutFS{
		FS: fileSystem, getTimeout: getTimeout, abandoned: map[string][]fileCall{},
		buffers: sync.Pool{New: func() any { return new([]byte) }},
	}
}

func (t *timeoutFS) OpenFile(path string, flag int) (File, error) {
	if flag != os.O_RDONLY || t.getTimeout() <= 0 {
		return t.FS.OpenFile(path, flag)
	}
	var file File
	var openErr error
	if err := t.runCall(path, fileCall{operation: "open", end: math.MaxInt64}, func() { file, openErr = t.FS.OpenFile(path, flag) }, func() {
		if openErr == nil {
			_ = file.Close() // Nothing was written.
		}
	}); err != nil {
		return nil, err
	}
	if openErr != nil {
		return nil, openErr
	}
	return &timeoutFile{File: file, owner: t, path: path}, nil
}

func (f *timeoutFile) ReadAt(buffer []byte, offset int64) (int, error) {
	owned, _ := f.owner.buffers.Get().(*[]byte)
	if cap(*owned) < len(buffer) {
		*owned = make([]byte, len(buffer))
	}
	target, call := (*owned)[:len(buffer)], fileCall{operation: "read", start: offset, end: offset + int64(len(buffer))}
	var readBytes int
	var readErr error
	if err := f.owner.runCall(f.path, call, func() { readBytes, readErr = f.File.ReadAt(target, offset) }, func() {}); err != nil {
		return 0, err
	}
	defer f.owner.buffers.Put(owned)
	return copy(buffer, target[:readBytes]), readErr
}

func (t *timeoutFS) Rename(oldPath, newPath string) error {
	err := t.FS.Rename(oldPath, newPath)
	if err == nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.setAbandoned(newPath, t.abandoned[oldPath])
		t.setAbandoned(oldPath, nil)
	}
	return err
}

func (t *timeoutFS) Remove(path string) error {
	err := t.FS.Remove(path)
	if err == nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.setAbandoned(path, nil)
	}
	return err
}

// setAbandoned keeps those of calls that are running. The caller holds mutex.
func (t *timeoutFS) setAbandoned(path string, calls []fileCall) {
	calls = slices.DeleteFunc(calls, func(call fileCall) bool {
		select {
		case <-call.finished:
			return true
		default:
			return false
		}
	})
	if len(calls) == 0 {
		delete(t.abandoned, path)
	} else {
		t.abandoned[path] = calls
	}
}

// wouldHang reports whether a running abandoned call of path is of the same kind and has any of the bytes of next, or there are too many.
func (t *timeoutFS) wouldHang(path string, next fileCall) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setAbandoned(path, t.abandoned[path])
	return len(t.abandoned[path]) >= maxAbandonedCount || slices.ContainsFunc(t.abandoned[path], func(call fileCall) bool {
		return call.operation == next.operation && call.start < next.end && next.start < call.end
	})
}

// runCall returns nil once run has returned. If it abandons the call, discardResult runs after that.
func (t *timeoutFS) runCall(path string, call fileCall, run, discardResult func()) error {
	if !t.wouldHang(path, call) {
		call.finished = make(chan struct{})
		go func() {
			defer close(call.finished)
			run()
		}()
		step := t.getTimeout() / timeoutStepCount
		timer := time.NewTimer(step)
		defer timer.Stop()
		for range timeoutStepCount {
			select {
			case <-call.finished:
				return nil
			case <-timer.C:
				timer.Reset(step)
			}
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.abandoned[path] = append(t.abandoned[path], call)
		go func() {
			<-call.finished
			discardResult()
		}()
	}
	return &fs.PathError{Op: call.operation, Path: path, Err: ErrReadTimeout}
}
