package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

const (
	counterSuffix = ".count"
	// A state ID is the file IDs, countSeparator and the write count. That of an earlier
	// version has no count, and may have a suffix that starts with obsoleteSeparator.
	countSeparator, obsoleteSeparator = "@", "#"
)

// writeCounter numbers the writes of one key with WriteStateWithID. It reveals an old file that was
// linked back into its directory, whose file IDs still match.
//
// The state ID includes the number of its write, and the size of a sparse counter file is the highest
// number that a caller may have relied on. A backup of hard links shares that file, so it cannot
// restore an older size. A size needs no space and no checksum, because a power loss cannot tear it.
//
// The counter is durable before the first numbered value is written, and is raised after each value
// is durable. So it can lag after a crash, but it is ahead or missing only after a restore or damage.
type writeCounter struct {
	fileSystem vfs.FS
	path       string

	// mutex is held during each write and check of the value.
	mutex sync.Mutex
	// lastCount is the highest number that this process has read or assigned, even to a failed write.
	lastCount int64
	// isDurable is set once this process has synced the file and its name.
	isDurable bool
}

// unnumberedCount is the count of a new counter, and of a value from an earlier version.
const unnumberedCount = 1

func (v *valueDirectory) getWriteCounter(key string) *writeCounter {
	counter := &writeCounter{fileSystem: v.fileSystem, path: filepath.Join(v.path, key+counterSuffix)}
	entry, _ := v.writeCounters.LoadOrStore(key, counter)
	return entry.(*writeCounter)
}

func formatStateID(fileID string, writeCount int64) string {
	return fileID + countSeparator + strconv.FormatInt(writeCount, 10)
}

// parseStateID returns a writeCount of 0 for the ID of an earlier version.
func parseStateID(stateID string) (fileID string, writeCount int64) {
	fileID, encodedCount, _ := strings.Cut(stateID, countSeparator)
	fileID, _, _ = strings.Cut(fileID, obsoleteSeparator)
	writeCount, _ = strconv.ParseInt(encodedCount, 10, 64)
	return fileID, writeCount
}

// readCount returns 0 for a missing counter.
func (c *writeCounter) readCount() (int64, error) {
	file, err := c.fileSystem.OpenFile(c.path, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	info, err := file.Stat()
	if err = errors.Join(err, file.Close()); err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (c *writeCounter) writeCount(count int64) error {
	file, err := c.fileSystem.OpenFile(c.path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	if err = file.Truncate(count); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil && !c.isDurable {
		err = c.fileSystem.SyncDirectory(filepath.Dir(c.path))
	}
	c.isDurable = c.isDurable || err == nil
	return err
}

// assignCount returns the number of the next write, after it has made the counter durable.
func (c *writeCounter) assignCount() (int64, error) {
	count, err := c.readCount()
	if err != nil {
		return 0, err
	}
	if count == 0 {
		// A lost counter returns ahead of the present value, which thus stays a copy until it is replaced.
		count, c.isDurable = c.lastCount+unnumberedCount, false
	}
	if !c.isDurable {
		err = c.writeCount(count)
	}
	if err != nil {
		return 0, err
	}
	c.lastCount = max(c.lastCount, count) + 1
	return c.lastCount, nil
}

// checkCount reports whether the value with writtenCount is the newest one. If so, it first
// raises a lagging counter, because the caller will rely on a value whose write was interrupted.
func (c *writeCounter) checkCount(writtenCount int64) (isNewest bool, err error) {
	c.lastCount = max(c.lastCount, writtenCount)
	count, err := c.readCount()
	switch {
	case err != nil:
		return false, err
	case writtenCount == 0:
		return count <= unnumberedCount, nil
	case count == 0 || count > writtenCount:
		return false, nil
	}
	// An equal count is synced too, in case the process was killed before it could do so.
	return c.writeCount(writtenCount) == nil || count == writtenCount, nil
}
