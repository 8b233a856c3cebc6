package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"
)

const privateFileMode = 0o600

// OS is the operating system's file system. A sync is fsync on Linux and FreeBSD,
// F_FULLFSYNC on macOS and FlushFileBuffers on Windows, where files inherit the
// access control list of their directory.
var OS FS = osFS{}

type osFS struct{}

func (osFS) OpenFile(path string, flag int) (File, error) {
	file, err := openFile(path, flag)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (osFS) MakeDirectory(path string) error      { return os.Mkdir(path, 0o700) }
func (osFS) Rename(oldPath, newPath string) error { return renameFile(oldPath, newPath) }
func (osFS) Remove(path string) error             { return os.Remove(path) }

func (osFS) ListDirectory(path string) ([]fs.FileInfo, error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	infos := make([]fs.FileInfo, 0, len(entries))
	var entryErr error
	for _, entry := range entries {
		switch info, err := entry.Info(); {
		case err == nil:
			infos = append(infos, info)
		case IsDamage(err):
			infos, entryErr = append(infos, damagedEntry{entry}), fmt.Errorf("%w: %w", ErrDamagedEntry, err)
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
	}
	return infos, entryErr
}

// damagedEntry describes a file of which only the name and the type are known.
type damagedEntry struct{ fs.DirEntry }

func (damagedEntry) Size() int64         { return 0 }
func (e damagedEntry) Mode() fs.FileMode { return e.Type() }
func (damagedEntry) ModTime() time.Time  { return time.Time{} }
func (damagedEntry) Sys() any            { return nil }

func (osFS) SyncDirectory(path string) error {
	directory, err := openDirectory(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (osFS) Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, privateFileMode)
	if err != nil {
		return nil, err
	}
	if err := lockFile(file); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return fileLock{file}, nil
}

type fileLock struct{ *os.File }

// Close releases the lock explicitly, because a forked child shares it until its exec.
func (l fileLock) Close() error {
	unlockFile(l.File)
	return l.File.Close()
}

func (osFS) GetFreeBytes(path string) (int64, error) {
	freeBytes, err := getFreeBytes(path)
	if err != nil {
		return 0, &fs.PathError{Op: "get free space of", Path: path, Err: err}
	}
	return freeBytes, nil
}

func (osFS) GetFileID(path string) (string, error) {
	fileID, err := getFileID(path)
	if err != nil {
		return "", &fs.PathError{Op: "get file ID of", Path: path, Err: err}
	}
	return fileID, nil
}

// IsDiskFull reports whether err is the lack of space on a volume, on any system.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || slices.ContainsFunc(diskFullErrors, func(target error) bool { return errors.Is(err, target) })
}

// IsDamage reports whether err is a bad sector or corrupt metadata of the file system, on any system.
func IsDamage(err error) bool {
	return errors.Is(err, syscall.EIO) || slices.ContainsFunc(corruptionErrors, func(target error) bool { return errors.Is(err, target) })
}
