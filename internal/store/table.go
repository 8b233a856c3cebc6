package store

import (
	"cmp"
	"errors"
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
	// replacementNameFormat is segmentNameFormat for a segment whose usual files can be neither read nor renamed.
	replacementNameFormat = segmentNameFormat + ".replacement"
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
	// otherNameFormats holds, by first round, the name formats that differ from nameFormat.
	otherNameFormats map[round.Number]string
	// idle holds the segments without a user that may be loaded, least recently
	// used first.
	idle []*segment
}

// openSegmentTables lists the segments in directory, and the quarantined ones. It opens none of them.
func openSegmentTables(fileSystem vfs.FS, directory string, options Options, oldest round.Number) (segments, quarantine *segmentTable, err error) {
	files, err := fileSystem.ListDirectory(directory)
	if err != nil && !errors.Is(err, vfs.ErrDamagedEntry) { // The load of that segment fails.
		return nil, nil, err
	}
	segments = newSegmentTable(fileSystem, directory, segmentNameFormat, options, oldest)
	quarantine = newSegmentTable(fileSystem, directory, quarantineNameFormat, options, oldest)
	// The usual files of a replaced segment are quarantined ones, unless its log could be renamed.
	for _, file := range files {
		err := errors.Join(segments.addFile(file, replacementNameFormat), quarantine.addFile(file, quarantineNameFormat))
		if err != nil {
			return nil, nil, err
		}
	}
	for _, file := range files {
		owner := segments
		if first, _, _ := parseSegmentName(file.Name(), segmentNameFormat); segments.otherNameFormats[first] != "" {
			owner = quarantine
		}
		if err := owner.addFile(file, segmentNameFormat); err != nil {
			return nil, nil, err
		}
	}
	defaultCount := min(max(options.RetentionRounds/segmentsPerWindow, minSegmentRounds), maxSegmentRounds)
	segments.roundCount = cmp.Or(segments.roundCount, quarantine.roundCount, defaultCount)
	quarantine.roundCount = cmp.Or(quarantine.roundCount, segments.roundCount)
	return segments, quarantine, nil
}

func newSegmentTable(fileSystem vfs.FS, directory, nameFormat string, options Options, oldest round.Number) *segmentTable {
	return &segmentTable{
		fileSystem:       fileSystem,
		directory:        directory,
		nameFormat:       nameFormat,
		changes:          newChangeLog(),
		seed:             computeSeed(options.NetworkID[:]),
		isOwnCustody:     options.IsOwnCustody,
		oldest:           oldest,
		segments:         map[round.Number]*segment{},
		otherNameFormats: map[round.Number]string{},
	}
}

// parseSegmentName parses the name of a log or an index.
func parseSegmentName(name, nameFormat string) (first round.Number, roundCount uint64, isValid bool) {
	suffix := filepath.Ext(name)
	stem := strings.TrimSuffix(name, suffix)
	parsedCount, _ := fmt.Sscanf(stem, nameFormat, &first, &roundCount)
	return first, roundCount, parsedCount == 2 && stem == fmt.Sprintf(nameFormat, first, roundCount) && (suffix == logSuffix || suffix == indexSuffix)
}

// addFile registers a log or an index whose name has nameFormat, unless its segment has files of another format. It ignores any other file.
func (t *segmentTable) addFile(file fs.FileInfo, nameFormat string) error {
	first, roundCount, isValid := parseSegmentName(file.Name(), nameFormat)
	if !isValid || t.segments[first] != nil && t.getNameFormat(first) != nameFormat {
		return nil
	}
	t.roundCount = cmp.Or(t.roundCount, roundCount)
	if roundCount != t.roundCount || roundCount == 0 || roundCount > maxSegmentRounds || first == 0 || first != t.getFirstRound(first) {
		return fmt.Errorf("%s does not fit a store with %d rounds per segment", filepath.Join(t.directory, file.Name()), t.roundCount)
	}
	if nameFormat != t.nameFormat {
		t.otherNameFormats[first] = nameFormat
	}
	if found := t.ensureSegment(first); filepath.Ext(file.Name()) == logSuffix {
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
			first:         first,
			roundCount:    t.roundCount,
			seed:          t.seed,
			isOwnCustody:  t.isOwnCustody,
			changes:       t.changes,
			isQuarantined: t.nameFormat == quarantineNameFormat,
			writeLock:     make(chan struct{}, 1),
		}
		t.segments[first].pathStem.Store(t.buildPathStem(first))
	}
	return t.segments[first]
}

func (t *segmentTable) getNameFormat(first round.Number) string {
	return cmp.Or(t.otherNameFormats[first], t.nameFormat)
}

func (t *segmentTable) buildPathStem(first round.Number) *string {
	return new(filepath.Join(t.directory, fmt.Sprintf(t.getNameFormat(first), first, t.roundCount)))
}

// setNameFormat directs changed to the files with nameFormat. It renames nothing.
func (t *segmentTable) setNameFormat(changed *segment, nameFormat string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.otherNameFormats[changed.first] = nameFormat
	changed.pathStem.Store(t.buildPathStem(changed.first))
}

// hasOtherNameFormat reports whether the files of the segment from first on do not have the usual names of t.
func (t *segmentTable) hasOtherNameFormat(first round.Number) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.otherNameFormats[first] != ""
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
	if expired.isQuarantined { // A replacement keeps its name, because the usual files may still be quarantined.
		delete(t.otherNameFormats, expired.first)
	}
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
