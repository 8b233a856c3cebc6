package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// inventory is what an archiver knows of its store.
type inventory struct {
	// isComplete is set once the first survey has ended. surveyedAt is the start of the last successful one.
	isComplete bool
	surveyedAt time.Time
	history    *history
	// The rounds before start have expired, and were stored or excused. segments has those that reach the round before it.
	start    round.Number
	segments map[segmentName]*storedSegment
	// stored has the rounds of the segments that count.
	stored         []roundRange
	records        []record
	storedVersions map[uint64]bool
	// fromRound is Options.FromRound, as far as it applies to the current chain.
	fromRound round.Number
	// From ownRound on, a segment counts only if it has Options.Namespaces.
	ownRound round.Number
	// startKind is that of the start record while the store has none. Until then, start follows the floor.
	startKind recordKind
}

// storedSegment counts by its name until it is checked, which sets summary or damage.
type storedSegment struct {
	// revision is empty if no list had the segment.
	revision string
	summary  *segmentSummary
	damage   error
}

func (s *storedSegment) isChecked() bool { return s.summary != nil || s.damage != nil }

// segmentSummary describes an intact segment. tip and releasedAt are those of its last kept round, or zero.
type segmentSummary struct {
	namespaces []string
	tip        round.ID
	releasedAt time.Time
}

func newSegmentSummary(s *segment, keptCount int) *segmentSummary {
	summary := &segmentSummary{namespaces: s.namespaces}
	if keptCount > 0 {
		header := s.rounds[keptCount-1].header
		summary.tip, summary.releasedAt = header.ID, header.ReleasedAt
		if now := time.Now(); now.Before(header.ReleasedAt) { // The publisher's clock is ahead.
			summary.releasedAt = now
		}
	}
	return summary
}

// getRange returns the kept rounds of a segment in segments. It is empty if that is damaged.
func (i *inventory) getRange(name segmentName) roundRange {
	switch stored := i.segments[name]; {
	case stored.damage != nil:
		return roundRange{name.first, 0}
	case stored.summary != nil:
		return roundRange{name.first, stored.summary.tip.Number}
	default:
		return roundRange{name.first, i.history.getEndRound(name)}
	}
}

// findSegment returns the intact segment that isMatch accepts and whose kept rounds end last, or nil.
func (i *inventory) findSegment(isMatch func(roundRange) bool) (found segmentName, _ *storedSegment) {
	var best roundRange
	for name := range i.segments {
		if kept := i.getRange(name); !kept.isEmpty() && isMatch(kept) &&
			cmp.Or(cmp.Compare(kept.last, best.last), cmp.Compare(kept.first, best.first), cmp.Compare(name.version, found.version)) > 0 {
			found, best = name, kept
		}
	}
	return found, i.segments[found]
}

func (i *inventory) findSegmentBefore(number round.Number) (segmentName, *storedSegment) {
	return i.findSegment(func(kept roundRange) bool { return kept.last+1 == number })
}

// updateStored recomputes the rounds that count as stored.
func (a *Archiver) updateStored() {
	var ranges []roundRange
	for name, stored := range a.inventory.segments {
		kept := a.inventory.getRange(name)
		if stored.summary != nil && len(mergeNamespaces(stored.summary.namespaces, a.options.Namespaces)) > len(stored.summary.namespaces) {
			kept.last = min(kept.last, max(a.inventory.ownRound, a.floor, 1)-1)
		}
		ranges = append(ranges, kept)
	}
	a.inventory.stored = mergeRanges(ranges)
}

func mergeNamespaces(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// listNamespaces returns the namespaces of a segment that starts at round first. They include those that were removed later.
func (a *Archiver) listNamespaces(first round.Number) []string {
	var removed []string
	for _, r := range a.inventory.records {
		if namespace, isRemoved := strings.CutPrefix(string(r.kind), kindRemovedPrefix); isRemoved && first <= r.getKeptRange(a.inventory.history).last {
			removed = append(removed, namespace)
		}
	}
	return mergeNamespaces(a.options.Namespaces, removed)
}

// listExcusedRanges returns the rounds that the archive need not have. A lower FromRound asks for omitted rounds that are still retained.
func (a *Archiver) listExcusedRanges() []roundRange {
	i := &a.inventory
	ranges := slices.Concat(listRecordedRanges(i.history, i.records, kindOmitted), listRecordedRanges(i.history, i.records, kindUnexplained))
	for index := 0; index < len(ranges) && i.fromRound > 0; index++ {
		ranges[index].last = min(ranges[index].last, max(i.fromRound, a.floor)-1)
	}
	return ranges
}

// listHoles returns the rounds that are neither stored nor excused, including expired ones. The last hole ends with endlessRound.
func (a *Archiver) listHoles() []roundRange {
	start := max(1, a.inventory.start)
	if a.inventory.startKind != "" {
		start = a.floor
	}
	return subtractRanges(roundRange{start, endlessRound}, a.inventory.stored, a.listExcusedRanges())
}

// addSegment checks a segment that the store has, and updates the inventory.
func (a *Archiver) addSegment(ctx context.Context, name segmentName) error {
	stored := *cmp.Or(a.inventory.segments[name], &storedSegment{})
	if err := a.checkSegment(ctx, name, &stored); err != nil {
		return err
	}
	a.inventory.segments[name] = &stored
	a.updateStored()
	return nil
}

// checkSegment sets stored.summary or stored.damage. It verifies the evidence and the size, and bypasses the caches.
func (a *Archiver) checkSegment(ctx context.Context, name segmentName, stored *storedSegment) error {
	summary, err := a.readSummary(ctx, name)
	if errors.Is(err, ErrInvalid) || errors.Is(err, fs.ErrNotExist) {
		a.options.Logger.Warn("a segment is damaged or missing, and its retained rounds are stored again", "error", err)
	} else if err != nil {
		return err
	}
	stored.summary, stored.damage = summary, err
	return nil
}

func (a *Archiver) readSummary(ctx context.Context, name segmentName) (*segmentSummary, error) {
	s, err := loadSegment(ctx, name, a.readUncachedSpan)
	if err != nil {
		return nil, err
	}
	if _, err := a.readUncachedSpan(ctx, name, span{s.countBytes() - 1, 1}); err != nil {
		return nil, err
	}
	h, err := a.archive.readHistory(ctx, name)
	if err != nil {
		return nil, err
	}
	v, err := loadVerdict(ctx, h, s, a.readUncachedSpan)
	if err != nil {
		return nil, err
	}
	return newSegmentSummary(s, v.keptCount), nil
}

func (a *Archiver) readUncachedSpan(ctx context.Context, name segmentName, requested span) ([]byte, error) {
	if requested.length == 0 {
		return nil, nil
	}
	data, err := a.options.Store.ReadRange(ctx, name.String(), requested.offset, int(requested.length))
	if err == nil && int64(len(data)) < requested.length {
		err = newTruncationError(name, requested)
	}
	return data, err
}

// advanceStart forgets the expired rounds before the first hole, so that later surveys list only the others.
func (a *Archiver) advanceStart() {
	i := &a.inventory
	if i.startKind == "" {
		i.start = min(a.floor, a.listHoles()[0].first)
		maps.DeleteFunc(i.segments, func(name segmentName, _ *storedSegment) bool { return name.last+1 < i.start })
	}
}
