package faultfs

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

// sectorBytes is the unit that a disk writes atomically.
const sectorBytes = 512

// inode records how a file differs from its durable content. The zero value
// means that it does not.
type inode struct {
	// durableSize is valid if sectors is not nil.
	durableSize int64
	sectors     map[int64]*sector
}

// sector is a sector whose latest content is not durable.
type sector struct {
	// durable is the durable content, without trailing zeros past the file's end.
	durable []byte
	// isLost is true if a sync failed since the last write. No later sync covers it.
	isLost bool
}

type file struct {
	vfs.File
	fileSystem *FS
	path       string
	// inode is nil for a file that is open for reading only.
	inode *inode
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.fileSystem.runOperation(KindRead, f.path, func() error { return nil }); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *file) WriteAt(data []byte, offset int64) (writtenBytes int, err error) {
	err = f.fileSystem.runOperation(KindWrite, f.path, func() error {
		info, err := f.Stat()
		if err != nil {
			return err
		}
		end := offset + int64(len(data))
		if f.fileSystem.isFull.Load() && end > info.Size() {
			return newNoSpaceError(f.path)
		}
		if err := f.markDirty(info.Size(), offset, end); err != nil {
			return err
		}
		writtenBytes, err = f.File.WriteAt(data, offset)
		return err
	})
	return writtenBytes, err
}

func (f *file) Truncate(size int64) error {
	return f.fileSystem.runOperation(KindTruncate, f.path, func() error { return f.resize(size) })
}

func (f *file) resize(size int64) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if err := f.markDirty(info.Size(), size, info.Size()); err != nil {
		return err
	}
	return f.File.Truncate(size)
}

// markDirty saves the durable content of the sectors that overlap [start, end).
func (f *file) markDirty(fileSize, start, end int64) error {
	if f.inode == nil {
		return &fs.PathError{Op: string(KindWrite), Path: f.path, Err: fs.ErrPermission}
	}
	if f.inode.sectors == nil {
		f.inode.durableSize, f.inode.sectors = fileSize, map[int64]*sector{}
	}
	for offset := start - start%sectorBytes; start < end && offset < end; offset += sectorBytes {
		if dirty := f.inode.sectors[offset]; dirty != nil {
			dirty.isLost = false
			continue
		}
		durable := make([]byte, min(sectorBytes, max(0, f.inode.durableSize-offset)))
		if _, err := f.File.ReadAt(durable, offset); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		f.inode.sectors[offset] = &sector{durable: durable}
	}
	return nil
}

func (f *file) Sync() error {
	hookErr := f.fileSystem.callHook(KindSync, f.path)
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if f.fileSystem.isPowerLost {
		return &fs.PathError{Op: string(KindSync), Path: f.path, Err: ErrPowerLost}
	}
	synced := cmp.Or(f.inode, f.fileSystem.inodes[f.path], &inode{})
	if hookErr != nil {
		for _, dirty := range synced.sectors {
			dirty.isLost = true
		}
		return hookErr
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	synced.durableSize = info.Size()
	maps.DeleteFunc(synced.sectors, func(offset int64, dirty *sector) bool { return !dirty.isLost || offset >= info.Size() })
	if len(synced.sectors) == 0 {
		synced.sectors = nil
	}
	return nil
}

// revert restores the durable content of the file at path, in part if random is not nil.
func (n *inode) revert(path string, random *rand.Rand) error {
	if n.sectors == nil {
		return nil
	}
	target, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer target.Close()
	info, err := target.Stat()
	if err != nil {
		return err
	}
	size, lossProbability := n.durableSize, 1.0
	if random != nil {
		low, high := min(size, info.Size()), max(size, info.Size())
		size = []int64{size, info.Size(), info.Size(), low + random.Int64N(high-low+1)}[random.IntN(4)]
		lossProbability = []float64{0, 0.02, 0.1, 0.5, 1}[random.IntN(5)]
	}
	for _, offset := range listSortedKeys(n.sectors) {
		if dirty := n.sectors[offset]; random == nil || dirty.isLost || random.Float64() < lossProbability {
			content := make([]byte, sectorBytes)
			copy(content, dirty.durable)
			if _, err := target.WriteAt(content, offset); err != nil {
				return err
			}
		}
	}
	return target.Truncate(size)
}

func listSortedKeys[Key cmp.Ordered, Value any](entries map[Key]Value) []Key {
	return slices.Sorted(maps.Keys(entries))
}
