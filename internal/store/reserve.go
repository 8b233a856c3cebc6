package store

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

// A reserve file has the size of its value's file and reserveGrowthBytes,
// which exceeds the growth of a vote by a grant with the largest committee.
const reserveSuffix, reserveGrowthBytes = ".reserve", 64 << 10

// WriteReservedState implements Store.
func (d *Disk) WriteReservedState(key string, value []byte) error {
	return d.runReservedWrite(key, func() (int, error) { return len(value), d.states.writeValue(key, value) })
}

// runReservedWrite repeats write without the reserve of key if the disk is full, and then renews the reserve.
func (d *Disk) runReservedWrite(key string, write func() (valueBytes int, err error)) error {
	return d.runStateWrite(key, func() error {
		reservePath := filepath.Join(d.states.path, key+reserveSuffix)
		defer d.states.lockWrites(key + reserveSuffix)()
		valueBytes, err := write()
		if vfs.IsDiskFull(err) && d.states.fileSystem.Remove(reservePath) == nil {
			valueBytes, err = write()
		}
		_ = extendReserve(d.states.fileSystem, reservePath, int64(2*valueBytes+reserveGrowthBytes)) // It keeps what fits.
		return err
	})
}

// extendReserve makes the file at path occupy at least size bytes. They are random, so that no file system compresses them.
func extendReserve(fileSystem vfs.FS, path string, size int64) error {
	file, err := fileSystem.OpenFile(path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && info.Size() < size {
		padding := make([]byte, size-info.Size())
		rand.Read(padding)
		_, err = file.WriteAt(padding, info.Size())
	}
	return errors.Join(err, file.Close())
}
