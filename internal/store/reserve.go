package store

import (
	"crypto/rand"
	"errors"
	"os"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

// A reserve file has the size of its value's file and reserveGrowthBytes,
// which exceeds the growth of a vote by a grant with the largest committee.
const reserveSuffix, reserveGrowthBytes = ".reserve", 64 << 10

// WriteReservedState is Store.WriteState for a value whose next write must succeed on a full disk.
func WriteReservedState(target Store, key string, value []byte) error {
	return target.WriteStateWithID(key, func(string) ([]byte, error) { return value, nil })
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
