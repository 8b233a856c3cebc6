// Package vfs is the file system interface of a node. All durable state goes
// through it, so that tests can drop unsynced writes and fail any operation.
//
// A write survives power loss only after File.Sync. A file's creation, renaming
// or removal survives only after FS.SyncDirectory on its directory. After a
// failed Sync the unsynced writes may stay readable and yet never reach the
// disk, even if a later Sync succeeds: they must be written again.
package vfs

import (
	"errors"
	"io"
	"io/fs"
)

// ErrLocked reports that another process, or another caller, holds a lock.
var ErrLocked = errors.New("already in use by another process")

// ErrDamagedEntry reports that the metadata of an entry of a directory cannot be read.
var ErrDamagedEntry = errors.New("directory has a damaged entry")

// FS is a file system. It is safe for concurrent use. Errors for a missing file
// match fs.ErrNotExist. New files and directories are private to their owner.
type FS interface {
	// OpenFile opens path with the flags of os.OpenFile, except os.O_APPEND.
	OpenFile(path string, flag int) (File, error)
	// MakeDirectory creates one directory. If it exists, the error matches fs.ErrExist.
	MakeDirectory(path string) error
	// ListDirectory describes the entries of a directory, sorted by name. With an error
	// that matches ErrDamagedEntry it still returns them all, and the damaged ones have size 0.
	ListDirectory(path string) ([]fs.FileInfo, error)
	// SyncDirectory makes the entries of a directory durable.
	SyncDirectory(path string) error
	// Rename atomically moves a file within one directory, replacing newPath.
	Rename(oldPath, newPath string) error
	// Remove deletes a file.
	Remove(path string) error
	// Lock creates the file at path and locks it until Close or process exit. It
	// does not wait: the error matches ErrLocked if the lock is held.
	Lock(path string) (io.Closer, error)
	// GetFreeBytes returns the space available on the volume that holds path.
	GetFreeBytes(path string) (int64, error)
	// GetFileID returns a value that a file or directory keeps when it is renamed, and
	// that no copy of it has. It is empty if the file system provides none. IsSameFile compares two.
	GetFileID(path string) (string, error)
}

// File is an open file. *os.File implements it.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Stat() (fs.FileInfo, error)
	Truncate(size int64) error
	Sync() error
}
