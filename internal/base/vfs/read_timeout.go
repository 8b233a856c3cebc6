package vfs

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"time"
)

// ErrReadTimeout reports that a read of a file, this one or an earlier one, has not returned in time.
var ErrReadTimeout = errors.New("a read has not returned")

// timeoutStepCount timers make up a timeout, so that a pause of the process counts as one of them.
const timeoutStepCount = 10

// timeoutFS is the result of WithReadTimeout.
type timeoutFS struct {
	FS
	timeout time.Duration
	// buffers holds a *[]byte for each read, because an abandoned one must not write to its caller's buffer.
	buffers sync.Pool

	mutex sync.Mutex
	// hanging holds, by path, a channel that is closed when the last abandoned call returns.
	hanging map[string]<-chan struct{}
}

type timeoutFile struct {
	File
	owner *timeoutFS
	path  string
}

// WithReadTimeout returns fileSystem with a timeout on opening a file as os.O_RDONLY, and on reading it. While
// an abandoned call is running, those for the same file fail at once, so one file cannot occupy all of a caller's workers.
func WithReadTimeout(fileSystem FS, timeout time.Duration) FS {
	return &timeoutFS{
		FS: fileSystem, timeout: timeout, hanging: map[string]<-chan struct{}{},
		buffers: sync.Pool{New: func() any { return new([]byte) }},
	}
}

func (t *timeoutFS) OpenFile(path string, flag int) (File, error) {
	if flag != os.O_RDONLY {
		return t.FS.OpenFile(path, flag)
	}
	var file File
	var openErr error
	if err := t.runCall(path, func() { file, openErr = t.FS.OpenFile(path, flag) }, func() {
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
	target := (*owned)[:len(buffer)]
	var readBytes int
	var readErr error
	if err := f.owner.runCall(f.path, func() { readBytes, readErr = f.File.ReadAt(target, offset) }, func() {}); err != nil {
		return 0, err
	}
	defer f.owner.buffers.Put(owned)
	return copy(buffer, target[:readBytes]), readErr
}

func (t *timeoutFS) Rename(oldPath, newPath string) error {
	err := t.FS.Rename(oldPath, newPath)
	if err == nil {
		t.swapHangingCall(newPath, t.swapHangingCall(oldPath, nil))
	}
	return err
}

func (t *timeoutFS) Remove(path string) error {
	err := t.FS.Remove(path)
	if err == nil {
		t.swapHangingCall(path, nil)
	}
	return err
}

// swapHangingCall sets the entry of path to finished, which may be nil, and returns the previous one.
func (t *timeoutFS) swapHangingCall(path string, finished <-chan struct{}) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.hanging[path]
	if t.hanging[path] = finished; finished == nil {
		delete(t.hanging, path)
	}
	return previous
}

func (t *timeoutFS) isHanging(path string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	select {
	case <-t.hanging[path]:
		delete(t.hanging, path)
	default:
	}
	return t.hanging[path] != nil
}

// runCall returns nil once call has returned. If it abandons call, discardResult runs after that.
func (t *timeoutFS) runCall(path string, call, discardResult func()) error {
	if !t.isHanging(path) {
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			call()
		}()
		timer := time.NewTimer(t.timeout / timeoutStepCount)
		defer timer.Stop()
		for range timeoutStepCount {
			select {
			case <-finished:
				return nil
			case <-timer.C:
				timer.Reset(t.timeout / timeoutStepCount)
			}
		}
		t.swapHangingCall(path, finished)
		go func() {
			<-finished
			discardResult()
		}()
	}
	return &fs.PathError{Op: "wait for", Path: path, Err: ErrReadTimeout}
}
