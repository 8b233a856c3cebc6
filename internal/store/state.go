package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/vfs"
)

// valueDirectory keeps small values, one file for each key. A file holds two
// copies of the value, each with a checksum seeded by the key, because backfill
// cannot replace these values.
type valueDirectory struct {
	fileSystem vfs.FS
	path       string
	// writeMutexes maps a key to the *sync.Mutex that serializes its writes.
	writeMutexes sync.Map
}

func (v *valueDirectory) readValue(key string) ([]byte, error) {
	encoded, err := vfs.ReadFile(v.fileSystem, filepath.Join(v.path, key))
	if errors.Is(err, fs.ErrNotExist) {
		err = ErrNotFound
	}
	if err != nil {
		return nil, fmt.Errorf("state %q: %w", key, err)
	}
	for _, candidate := range [][]byte{encoded[:len(encoded)/2], encoded[len(encoded)/2:]} {
		if value, isValid := splitChecksum(candidate, computeSeed([]byte(key))); isValid {
			return value, nil
		}
	}
	return nil, fmt.Errorf("%s: %w", filepath.Join(v.path, key), ErrDamaged)
}

func (v *valueDirectory) writeValue(key string, value []byte) error {
	entry, _ := v.writeMutexes.LoadOrStore(key, new(sync.Mutex))
	mutex := entry.(*sync.Mutex)
	mutex.Lock()
	defer mutex.Unlock()
	encoded := appendChecksum(slices.Clip(value), 0, computeSeed([]byte(key)))
	if err := vfs.WriteFile(v.fileSystem, filepath.Join(v.path, key), append(encoded, encoded...)); err != nil {
		return fmt.Errorf("write state %q: %w", key, err)
	}
	return nil
}

// ReadState implements Store.
func (d *Disk) ReadState(key string) ([]byte, error) {
	if err := CheckStateKey(key); err != nil {
		return nil, err
	}
	return d.states.readValue(key)
}

// WriteState implements Store.
func (d *Disk) WriteState(key string, value []byte) error {
	if err := CheckStateKey(key); err != nil {
		return err
	}
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	if d.isClosed {
		return ErrClosed
	}
	return d.states.writeValue(key, value)
}
