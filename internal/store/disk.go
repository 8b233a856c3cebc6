package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// formatVersion 2 adds terms and certificates, and 3 samplings and seals. The log entries
	// of each version are a superset of those of the version before.
	formatVersion = 3

	formatKey            = "format"
	oldestKey            = "oldest"
	segmentDirectoryName = "segments"
	stateDirectoryName   = "state"
)

// ErrClosed reports a write to a Disk after Close.
var ErrClosed = errors.New("store is closed")

// Options configure a Disk.
type Options struct {
	// NetworkID binds the store to a network. Open refuses another network's store.
	NetworkID round.Hash
	// RetentionRounds sets the segment length of a store that has no segments.
	RetentionRounds uint64
	// IsOwnCustody, if not nil, hides each verdict for whose custody columns it
	// returns false. Such a verdict is in a segment that was copied from another node.
	IsOwnCustody func(round.ColumnSet) bool
	// ReadTimeout, if positive, is the time after which a read of a segment's file counts as failed.
	ReadTimeout time.Duration
}

// Disk is the Store of a node: an append-only log and an index for each range
// of rounds. The package comment specifies the files and their recovery.
//
// It keeps about 80 bytes in memory for each of up to 150,000 rounds, and a few hundred
// for each segment and unreadable log entry. Between calls only its lock file is open.
type Disk struct {
	lock     io.Closer
	metadata *valueDirectory
	states   *valueDirectory
	segments *segmentTable
	// quarantine holds the segments that were renamed because they stayed unreadable.
	quarantine *segmentTable
	newest     newestHeader
	committed  atomic.Pointer[checkpoint.Checkpoint]

	// readTimeout is 0 during Open, which needs the newest segment however slow the disk is.
	readTimeout time.Duration

	// closeMutex is held for reading during each write, and guards isClosed.
	closeMutex sync.RWMutex
	isClosed   bool

	unreadableStates unreadableStates

	// pruneMutex serializes PruneBefore and guards durableOldest.
	pruneMutex    sync.Mutex
	durableOldest round.Number
}

// Exists reports whether a store has been created in directory.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, stateDirectoryName))
	return err == nil
}

// Open opens or creates the store in directory, and locks the directory until
// Close. It loads only the newest segment.
func Open(fileSystem vfs.FS, directory string, options Options) (*Disk, error) {
	lock, err := vfs.LockDirectory(fileSystem, directory)
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	if fileSystem, err = vfs.BindDirectory(fileSystem, directory); err != nil {
		return nil, errors.Join(fmt.Errorf("open store: %w", err), lock.Close())
	}
	disk := &Disk{
		lock:     lock,
		metadata: &valueDirectory{fileSystem: fileSystem, path: directory},
		states:   &valueDirectory{fileSystem: fileSystem, path: filepath.Join(directory, stateDirectoryName)},
	}
	if err := disk.initialize(fileSystem, directory, options); err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", directory, err), lock.Close())
	}
	disk.readTimeout = options.ReadTimeout
	return disk, nil
}

func (d *Disk) initialize(fileSystem vfs.FS, directory string, options Options) (err error) {
	if err := d.checkFormat(options.NetworkID); err != nil {
		return err
	}
	segmentDirectory := filepath.Join(directory, segmentDirectoryName)
	for _, path := range []string{d.states.path, segmentDirectory} {
		if err := vfs.MakeDirectories(fileSystem, path); err != nil {
			return err
		}
	}
	// A killed process may have renamed a value without syncing its directory.
	if err := fileSystem.SyncDirectory(d.states.path); err != nil {
		return err
	}
	d.durableOldest, err = d.readOldest()
	if err != nil {
		return err
	}
	fileSystem = vfs.WithReadTimeout(fileSystem, func() time.Duration { return d.readTimeout })
	d.segments, d.quarantine, err = openSegmentTables(fileSystem, segmentDirectory, options, d.durableOldest)
	if err != nil {
		return err
	}
	hasQuarantined := false
	for _, first := range slices.Backward(d.segments.listFirstRounds(d.durableOldest, math.MaxUint64)) {
		var newest round.Number
		err := d.inspectSegment(first, func(stored *catalog) { newest = stored.findNewest() })
		// The newest round must be known now, so a bad sector cannot wait for RecheckFiles.
		if vfs.IsDamage(err) {
			failed := d.segments.acquire(first, false)
			d.quarantineSegment(failed)
			err, hasQuarantined = failed.inspectCatalog(func(stored *catalog) { newest = stored.findNewest() }), true
			d.segments.release(failed)
		}
		if err != nil {
			return err
		}
		if newest > 0 {
			d.segments.raiseNewest(newest)
			break
		}
	}
	if err = d.loadNewestHeader(); err == nil && hasQuarantined {
		d.salvageSegments()
	}
	return err
}

// checkFormat refuses a store of a newer version or another network. A missing or
// damaged format file is replaced: every log entry is bound to both as well.
func (d *Disk) checkFormat(networkID round.Hash) error {
	format, err := d.metadata.readValue(formatKey)
	switch {
	case IsMissingOrDamaged(err) || (err == nil && len(format) == 0):
		return d.metadata.writeValue(formatKey, append([]byte{formatVersion}, networkID[:]...))
	case err != nil:
		return err
	case format[0] == 0 || format[0] > formatVersion:
		return fmt.Errorf("format version is %d, but this program reads versions 1 to %d", format[0], formatVersion)
	case !slices.Equal(format[1:], networkID[:]):
		return fmt.Errorf("it belongs to network %#x, but the network file names %s", format[1:], networkID)
	case format[0] < formatVersion:
		// The write only keeps older programs out, so a full disk need not stop the node.
		_ = d.metadata.writeValue(formatKey, append([]byte{formatVersion}, networkID[:]...))
	}
	return nil
}

// readOldest returns 1 if the bound is missing or damaged, which only delays pruning.
func (d *Disk) readOldest() (round.Number, error) {
	encoded, err := d.metadata.readValue(oldestKey)
	if err != nil && !IsMissingOrDamaged(err) {
		return 0, err
	}
	if len(encoded) != 8 {
		return 1, nil
	}
	return max(1, binary.BigEndian.Uint64(encoded)), nil
}

// Close waits for running writes and releases the directory. It writes nothing,
// so a crash leaves the same state. The store must not be used afterwards.
func (d *Disk) Close() error {
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	if d.isClosed {
		return nil
	}
	d.isClosed = true
	return d.lock.Close()
}

// GetBounds implements Store. Damage does not lower newest while the store is open.
func (d *Disk) GetBounds() (oldest, newest round.Number) { return d.segments.getBounds() }

// PruneBefore implements Store. It frees space on a full disk too.
func (d *Disk) PruneBefore(number round.Number) error {
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	if d.isClosed {
		return ErrClosed
	}
	d.pruneMutex.Lock()
	defer d.pruneMutex.Unlock()
	oldest, expired := d.segments.raiseOldest(number)
	boundErr := d.writeOldest(oldest)
	var removalErr error
	for _, candidate := range expired {
		removalErr = errors.Join(removalErr, d.segments.removeSegment(candidate))
	}
	_, quarantined := d.quarantine.raiseOldest(number)
	for _, candidate := range quarantined {
		removalErr = errors.Join(removalErr, d.quarantine.removeSegment(candidate))
	}
	if boundErr != nil && len(expired) > 0 {
		boundErr = d.writeOldest(oldest)
	}
	if err := errors.Join(boundErr, removalErr); err != nil {
		return fmt.Errorf("prune before round %d: %w", number, err)
	}
	return nil
}

// LowerOldest implements Store.
func (d *Disk) LowerOldest(number round.Number) error {
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	if d.isClosed {
		return ErrClosed
	}
	d.pruneMutex.Lock()
	defer d.pruneMutex.Unlock()
	d.segments.lowerOldest(number)
	d.quarantine.lowerOldest(number)
	return d.writeOldest(d.segments.getOldest())
}

func (d *Disk) writeOldest(oldest round.Number) error {
	if oldest == d.durableOldest {
		return nil
	}
	err := d.metadata.writeValue(oldestKey, binary.BigEndian.AppendUint64(nil, oldest))
	if err == nil {
		d.durableOldest = oldest
	}
	return err
}

// GetUsage implements Store. usedBytes counts the segments.
func (d *Disk) GetUsage() (usedBytes, freeBytes int64, err error) {
	freeBytes, err = d.metadata.fileSystem.GetFreeBytes(d.metadata.path)
	return d.segments.countUsedBytes(), freeBytes, err
}
