package store

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// A segment holds 1/segmentsPerWindow of the retention window, within limits.
	segmentsPerWindow = 32
	minSegmentRounds  = 4
	maxSegmentRounds  = 256
	// Of the catalogs without a user, maxIdleSegments stay in memory, which covers the default window. So a
	// read of any round takes one seek. All but the maxUnpackedSegments that were used last are packed.
	maxIdleSegments, maxUnpackedSegments = 576, 24
	// segmentNameFormat holds the first round and the round count.
	segmentNameFormat = "%020d+%d"
)

// segmentTable holds the segments of a store and its bounds.
type segmentTable struct {
	fileSystem vfs.FS
	directory  string
	// nameFormat is segmentNameFormat or quarantineNameFormat.
	nameFormat string
	changes    *changeLog
	roundCount uint64
	seed       uint32
	// isOwnCustody is Options.IsOwnCustody.
	isOwnCustody func(round.ColumnSet) bool

	// mutex is never held during I/O.
	mutex          sync.Mutex
	oldest, newest round.Number
	// segments is keyed by first round.
	segments map[round.Number]*segment
	// idle holds the segments without a user that may be loaded, least recently
	// used first.
	idle []*segment
}

// openSegmentTable lists the segments in directory whose names have nameFormat. It opens none of them.
func openSegmentTable(fileSystem vfs.FS, directory, nameFormat string, options Options, oldest round.Number) (*segmentTable, error) {
	files, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return nil, err
	}
	table := &segmentTable{
		fileSystem:   fileSystem,
		directory:    directory,
		nameFormat:   nameFormat,
		changes:      newChangeLog(),
		seed:         computeSeed(options.NetworkID[:]),
		isOwnCustody: options.IsOwnCustody,
		oldest:       oldest,
		segments:     map[round.Number]*segment{},
	}
	for _, file := range files {
		if err := table.addFile(file); err != nil {
			return nil, err
		}
	}
	table.roundCount = cmp.Or(table.roundCount, min(max(options.RetentionRounds/segmentsPerWindow, minSegmentRounds), maxSegmentRounds))
	return table, nil
}

// addFile registers a log or an index, and ignores any other file.
func (t *segmentTable) addFile(file fs.FileInfo) error {
	suffix := filepath.Ext(file.Name())
	stem := strings.TrimSuffix(file.Name(), suffix)
	var first, roundCount uint64
	parsedCount, _ := fmt.Sscanf(stem, t.nameFormat, &first, &roundCount)
	if parsedCount != 2 || stem != fmt.Sprintf(t.nameFormat, first, roundCount) || (suffix != logSuffix && suffix != indexSuffix) {
		return nil
	}
	t.roundCount = cmp.Or(t.roundCount, roundCount)
	if roundCount != t.roundCount || roundCount == 0 || roundCount > maxSegmentRounds || first == 0 || first != t.getFirstRound(first) {
		return fmt.Errorf("%s does not fit a store with %d rounds per segment", filepath.Join(t.directory, file.Name()), t.roundCount)
	}
	if found := t.ensureSegment(first); suffix == logSuffix {
		found.logBytes.Store(file.Size())
	} else {
		found.indexBytes.Store(file.Size())
	}
	return nil
}

// getFirstRound returns the first round of the segment that holds number.
func (t *segmentTable) getFirstRound(number round.Number) round.Number {
	return number - (number-1)%t.roundCount
}

func (t *segmentTable) ensureSegment(first round.Number) *segment {
	if t.segments[first] == nil {
		t.segments[first] = &segment{
			fileSystem:    t.fileSystem,
			pathStem:      filepath.Join(t.directory, fmt.Sprintf(t.nameFormat, first, t.roundCount)),
			first:         first,
			roundCount:    t.roundCount,
			seed:          t.seed,
			isOwnCustody:  t.isOwnCustody,
			changes:       t.changes,
			isQuarantined: t.nameFormat == quarantineNameFormat,
			writeLock:     make(chan struct{}, 1),
		}
	}
	return t.segments[first]
}

// acquire returns the segment that holds number, which is not unloaded until
// release. It returns nil if the whole segment is pruned, or if it does not
// exist and shouldCreate is false.
func (t *segmentTable) acquire(number round.Number, shouldCreate bool) *segment {
	first := t.getFirstRound(number)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if number == 0 || first < t.getFirstRound(t.oldest) || (t.segments[first] == nil && !shouldCreate) {
		return nil
	}
	acquired := t.ensureSegment(first)
	acquired.userCount++
	for index := len(t.idle) - 1; index >= 0 && acquired.userCount == 1; index-- {
		if t.idle[index] == acquired {
			t.idle = slices.Delete(t.idle, index, index+1)
			break
		}
	}
	return acquired
}

func (t *segmentTable) release(released *segment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	released.userCount--
	if released.userCount > 0 {
		return
	}
	t.idle = append(t.idle, released)
	if len(t.idle) > maxUnpackedSegments {
		t.idle[len(t.idle)-maxUnpackedSegments-1].packCatalog()
	}
	if len(t.idle) > maxIdleSegments {
		t.idle[0].unload()
		t.idle = slices.Delete(t.idle, 0, 1)
	}
}

// listFirstRounds returns, in ascending order, the first round of each segment
// that overlaps [first, last]. first is 1 or more and not above last.
func (t *segmentTable) listFirstRounds(first, last round.Number) []round.Number {
	first = t.getFirstRound(first)
	if last-first < t.roundCount {
		return []round.Number{first}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var firstRounds []round.Number
	for candidate := range maps.Keys(t.segments) {
		if candidate >= first && candidate <= last {
			firstRounds = append(firstRounds, candidate)
		}
	}
	slices.Sort(firstRounds)
	return firstRounds
}

// listSegments returns all segments in ascending order, without acquiring them.
func (t *segmentTable) listSegments() []*segment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.SortedFunc(maps.Values(t.segments), func(a, b *segment) int { return cmp.Compare(a.first, b.first) })
}

func (t *segmentTable) getOldest() round.Number {
	oldest, _ := t.getBounds()
	return oldest
}

func (t *segmentTable) getBounds() (oldest, newest round.Number) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.newest < t.oldest {
		return t.oldest, 0
	}
	return t.oldest, t.newest
}

func (t *segmentTable) raiseNewest(number round.Number) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.newest = max(t.newest, number)
}

func (t *segmentTable) lowerOldest(number round.Number) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.oldest = min(t.oldest, number)
}

// raiseOldest returns the new bound and the segments that lie below it.
func (t *segmentTable) raiseOldest(number round.Number) (oldest round.Number, expired []*segment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.oldest = max(t.oldest, number)
	firstRetained := t.getFirstRound(t.oldest)
	for first, candidate := range t.segments {
		if first < firstRetained {
			expired = append(expired, candidate)
		}
	}
	slices.SortFunc(expired, func(a, b *segment) int { return cmp.Compare(a.first, b.first) })
	return t.oldest, expired
}

// removeSegment deletes a segment that raiseOldest returned, or a quarantined one.
func (t *segmentTable) removeSegment(expired *segment) error {
	t.mutex.Lock()
	// The user count keeps unload away from the segment for good.
	expired.userCount++
	t.idle = slices.DeleteFunc(t.idle, func(candidate *segment) bool { return candidate == expired })
	t.mutex.Unlock()
	expired.isRemoved.Store(true)
	if err := expired.removeFiles(); err != nil {
		expired.isRemoved.Store(false)
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.segments, expired.first)
	return nil
}

func (t *segmentTable) countUsedBytes() (usedBytes int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, counted := range t.segments {
		usedBytes += counted.logBytes.Load() + counted.indexBytes.Load()
	}
	return usedBytes
}
