package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// TemporarySuffix ends the name of a file that WriteFile has not yet renamed.
const TemporarySuffix = ".tmp"

// ReadFile returns the content of a file.
func ReadFile(fileSystem FS, path string) ([]byte, error) {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	readBytes, err := file.ReadAt(content, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return content[:readBytes], nil
}

// WriteFile atomically replaces the content of a file. If it returns nil, the
// new content survives power loss; otherwise the file has the old or the new
// content. Calls for one path must not overlap.
func WriteFile(fileSystem FS, path string, content []byte) error {
	return GenerateFile(fileSystem, path, func(string) ([]byte, error) { return content, nil })
}

// GenerateFile is WriteFile for content that depends on the new file, which exists at
// temporaryPath while generateContent runs.
func GenerateFile(fileSystem FS, path string, generateContent func(temporaryPath string) ([]byte, error)) error {
	temporaryPath := path + TemporarySuffix
	file, err := fileSystem.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("create %s: directory %s: %w", path, filepath.Dir(path), fs.ErrNotExist)
	} else if err != nil {
		return err
	}
	content, err := generateContent(temporaryPath)
	if err == nil {
		_, err = file.WriteAt(content, 0)
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, RemoveIfExists(fileSystem, temporaryPath))
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// SyncFile makes a file that another program wrote durable, with its name.
func SyncFile(fileSystem FS, path string) error {
	syncAndClose := func(file File) error {
		return errors.Join(file.Sync(), file.Close(), fileSystem.SyncDirectory(filepath.Dir(path)))
	}
	if file, err := fileSystem.OpenFile(path, os.O_RDWR); err == nil {
		return syncAndClose(file)
	}
	file, err := fileSystem.OpenFile(path, os.O_RDONLY)
	if err == nil {
		_ = syncAndClose(file) // Windows and some read-only volumes cannot sync a read-only file.
	}
	return err
}

// RemoveIfExists deletes a file. A missing file is not an error.
func RemoveIfExists(fileSystem FS, path string) error {
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// MakeDirectories creates a directory and its missing parents, durably.
func MakeDirectories(fileSystem FS, path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	err := fileSystem.MakeDirectory(path)
	if errors.Is(err, fs.ErrNotExist) && parent != filepath.Clean(path) {
		if err = MakeDirectories(fileSystem, parent); err == nil {
			err = fileSystem.MakeDirectory(path)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// An existing directory may come from a process that was killed before this
	// sync. A parent that is not readable is not one that such a process created.
	if err := fileSystem.SyncDirectory(parent); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// LockDirectory creates a directory if necessary and takes its exclusive lock.
// The error matches ErrLocked if the directory is in use.
func LockDirectory(fileSystem FS, path string) (io.Closer, error) {
	if err := MakeDirectories(fileSystem, path); err != nil {
		return nil, err
	}
	lock, err := fileSystem.Lock(filepath.Join(path, "lock"))
	if errors.Is(err, ErrLocked) {
		return nil, fmt.Errorf("directory %s is %w", path, ErrLocked)
	}
	return lock, err
}
