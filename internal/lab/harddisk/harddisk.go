// Package harddisk emulates a hard disk with 100 IOPS below a file system.
//
// The disk performs one access at a time, in the order of arrival. A write costs nothing until its
// sync. A read costs nothing if its blocks are among those last read or written, as in a small page
// cache that is empty at the start. Names and inodes count as cached.
package harddisk

import (
	"container/list"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

// The disk's times, which the simulator shares.
const (
	// SeekTime precedes a read that does not continue the previous access.
	SeekTime = 10 * time.Millisecond
	// SyncTime is the duration of an fsync, besides the transfer of its data.
	SyncTime       = 20 * time.Millisecond
	BytesPerSecond = 150_000_000
)

const (
	blockBytes       = 16 << 10
	cachedBlockCount = 64 << 20 / blockBytes
)

// Counters count the accesses that reached the disk.
type Counters struct {
	SeekCount, SyncCount int
	BusyTime             time.Duration
}

// FS is a file system on the emulated disk. It is safe for concurrent use.
type FS struct {
	vfs.FS

	mutex    sync.Mutex
	counters Counters
	freeAt   time.Time
	// head is the block that follows the last read, or zero after a sync.
	head          block
	unsyncedBytes map[string]int
	// cached holds the elements of recency, whose front is the block that was used last.
	cached  map[block]*list.Element
	recency list.List
}

type block struct {
	path  string
	index int64
}

type file struct {
	vfs.File
	disk *FS
	path string
}

// New returns a disk that delays the operations of base.
func New(base vfs.FS) *FS {
	return &FS{FS: base, unsyncedBytes: map[string]int{}, cached: map[block]*list.Element{}}
}

// GetCounters returns the counters.
func (d *FS) GetCounters() Counters {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.counters
}

// OpenFile implements vfs.FS.
func (d *FS) OpenFile(path string, flag int) (vfs.File, error) {
	opened, err := d.FS.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return &file{File: opened, disk: d, path: path}, nil
}

// SyncDirectory implements vfs.FS.
func (d *FS) SyncDirectory(path string) error {
	return d.syncPath(path, func() error { return d.FS.SyncDirectory(path) })
}

func (f *file) Sync() error { return f.disk.syncPath(f.path, f.File.Sync) }

func (f *file) WriteAt(buffer []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	f.disk.unsyncedBytes[f.path] += len(buffer)
	f.disk.cacheBlocks(f.path, offset, len(buffer))
	f.disk.mutex.Unlock()
	return f.File.WriteAt(buffer, offset)
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(buffer, offset)
	d := f.disk
	d.mutex.Lock()
	var endsAt time.Time
	if first, count := d.cacheBlocks(f.path, offset, byteCount); count > 0 {
		var latency time.Duration
		if first != d.head {
			latency = SeekTime
			d.counters.SeekCount++
		}
		d.head, endsAt = block{f.path, first.index + int64(count)}, d.queueAccess(latency, count*blockBytes)
	}
	d.mutex.Unlock()
	time.Sleep(time.Until(endsAt))
	return byteCount, err
}

// syncPath overlaps the real sync with the emulated one.
func (d *FS) syncPath(path string, syncBase func() error) error {
	d.mutex.Lock()
	endsAt := d.queueAccess(SyncTime, d.unsyncedBytes[path])
	d.counters.SyncCount++
	d.head = block{}
	delete(d.unsyncedBytes, path)
	d.mutex.Unlock()
	err := syncBase()
	time.Sleep(time.Until(endsAt))
	return err
}

// queueAccess returns when the access ends. The caller holds mutex.
func (d *FS) queueAccess(latency time.Duration, byteCount int) time.Time {
	if now := time.Now(); d.freeAt.Before(now) {
		d.freeAt = now
	}
	duration := latency + time.Duration(byteCount)*time.Second/BytesPerSecond
	d.freeAt, d.counters.BusyTime = d.freeAt.Add(duration), d.counters.BusyTime+duration
	return d.freeAt
}

// cacheBlocks marks a range as used, and returns the first of its blocks that were not cached, and their count.
func (d *FS) cacheBlocks(path string, offset int64, byteCount int) (first block, count int) {
	for index := offset / blockBytes; byteCount > 0 && index*blockBytes < offset+int64(byteCount); index++ {
		used := block{path, index}
		if element := d.cached[used]; element != nil {
			d.recency.MoveToFront(element)
			continue
		}
		if count++; count == 1 {
			first = used
		}
		if d.cached[used] = d.recency.PushFront(used); len(d.cached) > cachedBlockCount {
			evicted, _ := d.recency.Remove(d.recency.Back()).(block)
			delete(d.cached, evicted)
		}
	}
	return first, count
}
