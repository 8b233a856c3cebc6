// Package faultfs is a vfs.FS over real files that can fail any operation, run
// out of space and lose power. It is for tests and the lab, never the product.
//
// Writes reach the real files at once, so killing the process loses nothing.
// The FS remembers how to undo each change until it is synced, and LosePower
// undoes them. It never calls the operating system's fsync.
package faultfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

// backupPrefix starts the name of a hard link that preserves a file whose
// removal is not durable.
const backupPrefix = ".faultfs-"

// ErrPowerLost is the error of every operation between LosePower and Restart.
var ErrPowerLost = errors.New("power is lost")

// Kind names a kind of operation.
type Kind string

// The kinds of operation.
const (
	KindOpen          Kind = "open"
	KindRead          Kind = "read"
	KindWrite         Kind = "write"
	KindTruncate      Kind = "truncate"
	KindSync          Kind = "sync"
	KindMakeDirectory Kind = "mkdir"
	KindListDirectory Kind = "readdir"
	KindSyncDirectory Kind = "syncdir"
	KindRename        Kind = "rename"
	KindRemove        Kind = "remove"
)

// Operation is a call that is about to run.
type Operation struct {
	Kind Kind
	Path string
}

// IsRead reports whether the operation reads a file or a directory.
func (o Operation) IsRead() bool { return o.Kind == KindRead || o.Kind == KindListDirectory }

// FS implements vfs.FS.
type FS struct {
	hook   atomic.Pointer[func(Operation) error]
	isFull atomic.Bool

	mutex       sync.Mutex
	isPowerLost bool
	// inodes holds the files that were opened for writing, by current path.
	inodes map[string]*inode
	// changes holds the unsynced directory changes, oldest first.
	changes []entryChange
}

// entryChange is an unsynced change to a directory.
type entryChange struct {
	// path is the entry that was created, renamed to or removed.
	path string
	// oldPath is the source of a rename.
	oldPath string
	// backupPath holds the file that path named before, if there was one.
	backupPath string
}

// New returns a file system without faults.
func New() *FS { return &FS{inodes: map[string]*inode{}} }

// SetHook makes each operation call hook first, and fail with its error. The
// hook may block and may call the methods of f. nil removes it. As on Linux,
// the writes that a failed sync covered stay readable but are lost with the
// power unless they are written again.
func (f *FS) SetHook(hook func(Operation) error) { f.hook.Store(&hook) }

// SetFull makes every write that grows a file fail with ENOSPC.
func (f *FS) SetFull(isFull bool) { f.isFull.Store(isFull) }

// LosePower undoes unsynced changes and fails all operations until Restart.
// With a nil random it undoes them all. Otherwise a random subset of each
// file's sectors survives, with a random file size, and a random prefix of each
// directory's changes.
func (f *FS) LosePower(random *rand.Rand) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isPowerLost = true
	var err error
	for _, path := range listSortedKeys(f.inodes) {
		err = errors.Join(err, f.inodes[path].revert(path, random))
	}
	clear(f.inodes)
	isKeeping := map[string]bool{}
	for _, change := range slices.Backward(f.changes) {
		directory := filepath.Dir(change.path)
		isKeeping[directory] = isKeeping[directory] || (random != nil && random.IntN(2) == 0)
		if isKeeping[directory] {
			err = errors.Join(err, change.discardBackup())
		} else {
			err = errors.Join(err, change.revert())
		}
	}
	f.changes = nil
	return err
}

// Restart ends a power loss. Files that were open before it must not be used.
func (f *FS) Restart() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isPowerLost = false
}

func (c entryChange) revert() (err error) {
	if c.oldPath != "" {
		err = os.Rename(c.path, c.oldPath)
	} else {
		err = os.RemoveAll(c.path)
	}
	if c.backupPath != "" {
		err = errors.Join(err, os.Rename(c.backupPath, c.path))
	}
	if errors.Is(err, fs.ErrNotExist) {
		// The test itself removed the file.
		return nil
	}
	return err
}

func (c entryChange) discardBackup() error {
	if c.backupPath == "" {
		return nil
	}
	return vfs.RemoveIfExists(vfs.OS, c.backupPath)
}

func (f *FS) callHook(kind Kind, path string) error {
	if hook := f.hook.Load(); hook != nil && *hook != nil {
		if err := (*hook)(Operation{kind, path}); err != nil {
			return &fs.PathError{Op: string(kind), Path: path, Err: err}
		}
	}
	return nil
}

// runOperation calls the hook and then, under the mutex, perform.
func (f *FS) runOperation(kind Kind, path string, perform func() error) error {
	if err := f.callHook(kind, path); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isPowerLost {
		return &fs.PathError{Op: string(kind), Path: path, Err: ErrPowerLost}
	}
	return perform()
}

// OpenFile implements vfs.FS.
func (f *FS) OpenFile(path string, flag int) (vfs.File, error) {
	path = filepath.Clean(path)
	opened := &file{fileSystem: f, path: path}
	err := f.runOperation(KindOpen, path, func() (err error) {
		if flag&(os.O_WRONLY|os.O_RDWR) == 0 {
			opened.File, err = vfs.OS.OpenFile(path, flag)
			return err
		}
		_, statErr := os.Stat(path)
		// Saving the old content of a sector needs read access.
		opened.File, err = vfs.OS.OpenFile(path, flag&^(os.O_WRONLY|os.O_TRUNC)|os.O_RDWR)
		if err != nil {
			return err
		}
		if statErr != nil {
			f.changes = append(f.changes, entryChange{path: path})
		}
		if statErr != nil || f.inodes[path] == nil {
			f.inodes[path] = &inode{}
		}
		opened.inode = f.inodes[path]
		if flag&os.O_TRUNC != 0 {
			return opened.resize(0)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// MakeDirectory implements vfs.FS.
func (f *FS) MakeDirectory(path string) error {
	return f.runOperation(KindMakeDirectory, path, func() error {
		err := vfs.OS.MakeDirectory(path)
		if err == nil {
			f.changes = append(f.changes, entryChange{path: filepath.Clean(path)})
		}
		return err
	})
}

// ListDirectory implements vfs.FS.
func (f *FS) ListDirectory(path string) (infos []fs.FileInfo, err error) {
	err = f.runOperation(KindListDirectory, path, func() (err error) {
		infos, err = vfs.OS.ListDirectory(path)
		return err
	})
	return slices.DeleteFunc(infos, func(info fs.FileInfo) bool { return strings.HasPrefix(info.Name(), backupPrefix) }), err
}

// SyncDirectory implements vfs.FS.
func (f *FS) SyncDirectory(path string) error {
	return f.runOperation(KindSyncDirectory, path, func() error {
		_, err := os.Stat(path)
		f.changes = slices.DeleteFunc(f.changes, func(change entryChange) bool {
			if filepath.Dir(change.path) != filepath.Clean(path) {
				return false
			}
			delete(f.inodes, change.backupPath)
			err = errors.Join(err, change.discardBackup())
			return true
		})
		return err
	})
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	change := entryChange{path: filepath.Clean(newPath), oldPath: filepath.Clean(oldPath)}
	return f.runOperation(KindRename, newPath, func() error {
		return f.replaceEntry(change, func() error { return os.Rename(oldPath, newPath) })
	})
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error {
	return f.runOperation(KindRemove, path, func() error {
		return f.replaceEntry(entryChange{path: filepath.Clean(path)}, func() error { return os.Remove(path) })
	})
}

// replaceEntry preserves the file at change.path, if any, and calls perform.
func (f *FS) replaceEntry(change entryChange, perform func() error) error {
	backupPath := filepath.Join(filepath.Dir(change.path), fmt.Sprintf("%s%016x", backupPrefix, rand.Uint64()))
	if err := os.Link(change.path, backupPath); err == nil {
		change.backupPath = backupPath
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := perform(); err != nil {
		return errors.Join(err, change.discardBackup())
	}
	f.moveInode(change.path, change.backupPath)
	f.moveInode(change.oldPath, change.path)
	f.changes = append(f.changes, change)
	return nil
}

func (f *FS) moveInode(oldPath, newPath string) {
	if moved := f.inodes[oldPath]; moved != nil && newPath != "" {
		f.inodes[newPath] = moved
	}
	delete(f.inodes, oldPath)
}

// Lock implements vfs.FS.
func (f *FS) Lock(path string) (lock io.Closer, err error) {
	err = f.runOperation(KindOpen, path, func() (err error) {
		lock, err = vfs.OS.Lock(path)
		return err
	})
	return lock, err
}

// GetFreeBytes implements vfs.FS.
func (f *FS) GetFreeBytes(path string) (int64, error) {
	if f.isFull.Load() {
		return 0, nil
	}
	return vfs.OS.GetFreeBytes(path)
}

// GetFileID implements vfs.FS. It provides no ID, because LosePower creates files again.
func (f *FS) GetFileID(string) (string, error) { return "", nil }

func newNoSpaceError(path string) error {
	return &fs.PathError{Op: string(KindWrite), Path: path, Err: syscall.ENOSPC}
}
