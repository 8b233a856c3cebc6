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

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

// directoryStore has one file for each object. Unlike a node's files, these are public, so the umask decides who reads them.
type directoryStore struct{ root string }

func (d directoryStore) getPath(key string) string {
	return filepath.Join(d.root, filepath.FromSlash(key))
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

func (d directoryStore) Lock() (io.Closer, error) {
	if _, err := os.Stat(d.root); err != nil {
		if err := makeDirectories(d.root); err != nil {
			return nil, err
		}
	}
	return vfs.LockDirectory(vfs.OS, d.root)
}

// Put always uses the same temporary file, so that kills leave at most one.
func (d directoryStore) Put(_ context.Context, key string, byteCount int64, content io.Reader) error {
	temporaryPath, path := d.getPath("upload"+vfs.TemporarySuffix), d.getPath(key)
	file, err := os.Create(temporaryPath)
	if err != nil {
		return err
	}
	if _, err = io.CopyN(file, content, byteCount); err == nil {
		err = file.Sync()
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

func (d directoryStore) ReadRange(_ context.Context, key string, offset int64, length int) ([]byte, error) {
	file, err := os.Open(d.getPath(key))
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
}

func (d directoryStore) ListKeys(_ context.Context, directory, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		// A volume that is not mounted must not look like an empty archive.
		if _, err := os.Stat(d.root); err != nil {
			yield("", fmt.Errorf("open the directory: %w", err))
			return
		}
		d.walkDirectory(directory, after, yield)
	}
}

// walkDirectory reports whether the iteration continues.
func (d directoryStore) walkDirectory(directory, after string, yield func(string, error) bool) bool {
	entries, err := os.ReadDir(d.getPath(directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		yield("", err)
		return false
	}
	for _, entry := range entries {
		switch key := directory + "/" + entry.Name(); {
		case entry.Type().IsRegular():
			if key > after && !yield(key, nil) {
				return false
			}
		case key > after || strings.HasPrefix(after, key+"/"):
			if !d.walkDirectory(key, after, yield) {
				return false
			}
		}
	}
	return true
}
