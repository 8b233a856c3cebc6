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
	// writeLocks maps a key to the channel that serializes its writes. It is held across a sync,
	// and a wait for a mutex would stop the clock of a test in virtual time.
	writeLocks sync.Map
	// writeCounters maps a key to its *writeCounter.
	writeCounters sync.Map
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

func (v *valueDirectory) lockWrites(key string) (unlock func()) {
	entry, _ := v.writeLocks.LoadOrStore(key, make(chan struct{}, 1))
	lock := entry.(chan struct{})
	lock <- struct{}{}
	return func() { <-lock }
}

func (v *valueDirectory) generateValue(key string, encodeValue func(temporaryPath string) ([]byte, error)) error {
	defer v.lockWrites(key)()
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

// WriteStateWithID implements Store.
func (d *Disk) WriteStateWithID(key string, encodeValue func(stateID string) ([]byte, error)) error {
	return d.runReservedWrite(key, func() (valueBytes int, err error) {
		counter := d.states.getWriteCounter(key)
		counter.mutex.Lock()
		defer counter.mutex.Unlock()
		count, err := counter.assignCount()
		if err != nil {
			return 0, fmt.Errorf("write state %q: %w", key, err)
		}
		err = d.states.generateValue(key, func(temporaryPath string) ([]byte, error) {
			stateID, err := d.states.getFileID(temporaryPath)
			if err != nil {
				return nil, err
			}
			if stateID != "" {
				stateID = formatStateID(stateID, count)
			}
			value, err := encodeValue(stateID)
			valueBytes = len(value)
			return value, err
		})
		if err == nil {
			err = counter.writeCount(count)
		}
		return valueBytes, err
	})
}

// GetStateOrigin implements Store.
func (d *Disk) GetStateOrigin(key, writtenID string) (origin StateOrigin, err error) {
	err = d.runStateAccess(key, func() error {
		counter := d.states.getWriteCounter(key)
		counter.mutex.Lock()
		defer counter.mutex.Unlock()
		currentFileID, err := d.states.getFileID(filepath.Join(d.states.path, key))
		if err != nil || writtenID == "" {
			if currentFileID != "" {
				origin = OriginUnknown
			}
			return err
		}
		writtenFileID, writtenCount := parseStateID(writtenID)
		isNewest, err := counter.checkCount(writtenCount)
		if !isNewest || !isSameFileID(writtenFileID, currentFileID) {
			origin = OriginCopied
		}
		return err
	})
	return origin, err
}

func isSameFileID(writtenID, currentID string) bool {
	return slices.EqualFunc(strings.Split(writtenID, "/"), strings.Split(currentID, "/"), vfs.IsSameFile)
}

func (d *Disk) runStateWrite(key string, write func() error) error {
	err := d.runStateAccess(key, write)
	if err == nil {
		d.unreadableStates.removeKey(key)
	}
	return err
}

func (d *Disk) runStateAccess(key string, access func() error) error {
	if err := CheckStateKey(key); err != nil {
		return err
	}
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	if d.isClosed {
		return ErrClosed
	}
	return access()
}
