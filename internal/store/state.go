package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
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
	return v.generateValue(key, func(string) ([]byte, error) { return value, nil })
}

func (v *valueDirectory) getWriteMutex(key string) *sync.Mutex {
	entry, _ := v.writeMutexes.LoadOrStore(key, new(sync.Mutex))
	return entry.(*sync.Mutex)
}

func (v *valueDirectory) generateValue(key string, encodeValue func(temporaryPath string) ([]byte, error)) error {
	mutex := v.getWriteMutex(key)
	mutex.Lock()
	defer mutex.Unlock()
	err := vfs.GenerateFile(v.fileSystem, filepath.Join(v.path, key), func(temporaryPath string) ([]byte, error) {
		value, err := encodeValue(temporaryPath)
		encoded := appendChecksum(slices.Clip(value), 0, computeSeed([]byte(key)))
		return append(encoded, encoded...), err
	})
	if err != nil {
		return fmt.Errorf("write state %q: %w", key, err)
	}
	return nil
}

// getFileID includes the ID of the directory, because a backup of hard links shares its files.
func (v *valueDirectory) getFileID(path string) (string, error) {
	fileID, err := v.fileSystem.GetFileID(path)
	if fileID == "" {
		return "", err
	}
	directoryID, err := v.fileSystem.GetFileID(v.path)
	return directoryID + "/" + fileID, err
}

// ReadState implements Store.
func (d *Disk) ReadState(key string) ([]byte, error) {
	if err := CheckStateKey(key); err != nil {
		return nil, err
	}
	value, err := d.states.readValue(key)
	return value, d.unreadableStates.recordRead(key, err)
}

// WriteState implements Store.
func (d *Disk) WriteState(key string, value []byte) error {
	return d.runStateWrite(key, func() error { return d.states.writeValue(key, value) })
}

// IsDiskFull reports whether a write to a Store failed with err for lack of space.
func IsDiskFull(err error) bool { return vfs.IsDiskFull(err) }

// WriteStateWithID implements Store.
func (d *Disk) WriteStateWithID(key string, encodeValue func(stateID string) ([]byte, error)) error {
	valueBytes, reservePath := 0, filepath.Join(d.states.path, key+reserveSuffix)
	var written generation
	encodeWithID := func(temporaryPath string) ([]byte, error) {
		fileID, err := d.states.getFileID(temporaryPath)
		if err != nil {
			return nil, err
		}
		written = d.states.readGeneration(key).computeNext(fileID)
		value, err := encodeValue(fileID + written.encode())
		valueBytes = len(value)
		return value, err
	}
	return d.runStateWrite(key, func() error {
		mutex := d.states.getWriteMutex(key + generationSuffix)
		mutex.Lock()
		defer mutex.Unlock()
		err := d.states.generateValue(key, encodeWithID)
		if vfs.IsDiskFull(err) && d.states.fileSystem.Remove(reservePath) == nil {
			err = d.states.generateValue(key, encodeWithID)
		}
		_ = extendReserve(d.states.fileSystem, reservePath, int64(2*valueBytes+reserveGrowthBytes)) // It keeps what fits.
		if err == nil {
			_ = d.states.writeGeneration(key, written) // The marker may lag.
		}
		return err
	})
}

// GetStateID implements Store.
func (d *Disk) GetStateID(key string) (string, error) {
	if err := CheckStateKey(key); err != nil {
		return "", err
	}
	fileID, err := d.states.getFileID(filepath.Join(d.states.path, key))
	if fileID == "" || err != nil {
		return "", err
	}
	return fileID + d.states.readGeneration(key).encode(), nil
}

func (d *Disk) runStateWrite(key string, write func() error) error {
	if err := CheckStateKey(key); err != nil {
		return err
	}
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	if d.isClosed {
		return ErrClosed
	}
	err := write()
	if err == nil {
		d.unreadableStates.removeKey(key)
	}
	return err
}

// IsCopied reports whether a value that was written with writtenID is now in another file, or was
// replaced and has returned. Without a writtenID, as from an earlier release, that cannot be known.
func IsCopied(writtenID, currentID string) bool {
	writtenFileID, written := parseStateID(writtenID)
	currentFileID, marked := parseStateID(currentID)
	isSameFile := slices.EqualFunc(strings.Split(writtenFileID, "/"), strings.Split(currentFileID, "/"), vfs.IsSameFile)
	return writtenID != "" && (!isSameFile || marked.isAheadOf(written))
}
