package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

const (
	// maxReadCount bounds the threads that a file system without answers can block.
	maxReadCount = 64
	// A Put syncs after each syncBytes, so that no single sync exceeds the timeout on a slow disk.
	syncBytes = 16 << 20
)

// directoryStore has one file for each object. Unlike a node's files, these are public, so the umask decides who reads them.
type directoryStore struct {
	root    string
	timeout time.Duration
	// An operation holds a unit of one of these until its system calls return, even if its caller has left.
	reads, writes *semaphore.Weighted

	// lock, if not nil, is that of the directory lockedRoot. A mount can put another directory at root. writes guards both.
	lock       io.Closer
	lockedRoot fs.FileInfo
}

func newDirectoryStore(root string, timeout time.Duration) *directoryStore {
	return &directoryStore{root: root, timeout: timeout, reads: semaphore.NewWeighted(maxReadCount), writes: semaphore.NewWeighted(1)}
}

func (d *directoryStore) getPath(key string) string {
	return filepath.Join(d.root, filepath.FromSlash(key))
}

// runOperation returns once ctx ends, although no system call of operation can be interrupted.
func runOperation[T any](ctx context.Context, limit *semaphore.Weighted, path string, operation func() (T, error)) (zero T, _ error) {
	if limit.Acquire(ctx, 1) == nil {
		var value T
		finished := make(chan error, 1)
		go func() {
			defer limit.Release(1)
			var err error
			value, err = operation()
			finished <- err
		}()
		select {
		case err := <-finished:
			return value, err
		case <-ctx.Done():
		}
	}
	return zero, fmt.Errorf("access %s: %w", path, context.Cause(ctx))
}

// runRead is runOperation for a short read of the file or directory key.
func runRead[T any](ctx context.Context, d *directoryStore, key string, read func(path string) (T, error)) (T, error) {
	ctx, w := startWatchdog(ctx, d.timeout)
	defer w.stop()
	return runOperation(ctx, d.reads, d.getPath(key), func() (T, error) { return read(d.getPath(key)) })
}

func makeDirectories(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := makeDirectories(parent); err != nil {
			return err
		}
	}
	if err := os.Mkdir(path, 0o777); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return vfs.OS.SyncDirectory(parent)
}

func (d *directoryStore) Lock(ctx context.Context) (io.Closer, error) {
	ctx, w := startWatchdog(ctx, writeTimeoutFactor*d.timeout)
	defer w.stop()
	return runOperation(ctx, d.writes, d.root, func() (io.Closer, error) {
		if _, err := os.Stat(d.root); err != nil {
			if err := makeDirectories(d.root); err != nil {
				return nil, err
			}
		}
		return d, d.lockRoot()
	})
}

// lockRoot locks the directory that is at root now, unless it is locked already. It does not create one.
func (d *directoryStore) lockRoot() error {
	root, err := os.Stat(d.root)
	if err != nil || d.lock != nil && os.SameFile(root, d.lockedRoot) {
		return err
	}
	_ = d.unlockRoot() // That directory is no longer the archive's.
	lock, err := vfs.LockDirectory(vfs.OS, d.root)
	if err == nil {
		d.lock, d.lockedRoot = lock, root
	}
	return err
}

func (d *directoryStore) unlockRoot() (err error) {
	if d.lock != nil {
		d.lock, err = nil, d.lock.Close()
	}
	return err
}

// Close releases the lock, once a canceled Put has ended.
func (d *directoryStore) Close() error {
	ctx, w := startWatchdog(context.Background(), d.timeout)
	defer w.stop()
	_, err := runOperation(ctx, d.writes, d.root, func() (struct{}, error) { return struct{}{}, d.unlockRoot() })
	return err
}

func (d *directoryStore) Put(ctx context.Context, key string, byteCount int64, content io.Reader) error {
	ctx, w := startWatchdog(ctx, writeTimeoutFactor*d.timeout)
	defer w.stop()
	path := d.getPath(key)
	_, err := runOperation(ctx, d.writes, path, func() (struct{}, error) {
		return struct{}{}, d.createFile(path, byteCount, &contentReader{content, byteCount, w})
	})
	return err
}

// createFile always uses the same temporary file, so that kills leave at most one.
func (d *directoryStore) createFile(path string, byteCount int64, content io.Reader) error {
	if err := d.lockRoot(); err != nil {
		return err
	}
	if _, err := os.Lstat(path); err == nil {
		return &fs.PathError{Op: "write", Path: path, Err: fs.ErrExist}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	temporaryPath := d.getPath("upload" + vfs.TemporarySuffix)
	file, err := os.Create(temporaryPath)
	if err != nil {
		return err
	}
	for ; byteCount > 0 && err == nil; byteCount -= syncBytes {
		if _, err = io.CopyN(file, content, min(byteCount, syncBytes)); err == nil {
			err = file.Sync()
		}
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = makeDirectories(filepath.Dir(path))
	}
	if err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}

func (d *directoryStore) ReadRange(ctx context.Context, key string, offset int64, length int) ([]byte, error) {
	return runRead(ctx, d, key, func(path string) ([]byte, error) {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		data := make([]byte, length)
		count, err := file.ReadAt(data, offset)
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return data[:count], err
	})
}

func (d *directoryStore) ListObjects(ctx context.Context, directory, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		// A volume that is not mounted must not look like an empty archive.
		if _, err := runRead(ctx, d, "", os.Stat); err != nil {
			yield(Object{}, fmt.Errorf("open the directory: %w", err))
		} else if _, err := runRead(ctx, d, directory, os.Lstat); !errors.Is(err, fs.ErrNotExist) {
			d.walkDirectory(ctx, directory, after, true, yield)
		}
	}
}

// walkDirectory follows symbolic links. One without a target is an object that cannot be read. It reports whether the iteration continues.
func (d *directoryStore) walkDirectory(ctx context.Context, directory, after string, isTop bool, yield func(Object, error) bool) bool {
	entries, err := runRead(ctx, d, directory, os.ReadDir)
	if err != nil {
		yield(Object{}, err)
		return false
	}
	for _, entry := range entries {
		key := directory + "/" + entry.Name()
		if key <= after && !strings.HasPrefix(after, key+"/") {
			continue
		}
		isContinued := true
		if isTop && !entry.Type().IsRegular() && strings.Trim(entry.Name(), "0123456789") == "" {
			isContinued = d.walkDirectory(ctx, key, after, false, yield)
		} else if key > after && !entry.IsDir() {
			revision, err := runRead(ctx, d, key, readRevision)
			isContinued = yield(Object{key, revision}, err) && err == nil
		}
		if !isContinued {
			return false
		}
	}
	return true
}

// readRevision never fails, because the file may be none of the archive's. A read of the file has the error.
func readRevision(path string) (string, error) {
	if information, _ := os.Stat(path); information != nil {
		return fmt.Sprint(information.Size(), " ", information.ModTime().UnixNano()), nil
	}
	return "unreadable", nil
}
