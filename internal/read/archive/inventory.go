package archive

import (
	"cmp"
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
	// The rounds before start have expired, and were stored or excused. segments has those that reach the round before it, and those that overlap them.
	start    round.Number
	segments map[segmentName]*storedSegment
	// stored has the rounds of the segments that count.
	stored []roundRange
	// lostStarts has the expired first round of each entry that the segments lack without an excuse.
	lostStarts []roundRange
	// lastLackingRound is the last round in which such an entry ends, or 0.
	lastLackingRound round.Number
	records          []record
	storedVersions   map[uint64]bool
	// foundCertificates are those of rounds that were stored without them.
	foundCertificates map[round.ID][]byte
	// fromRound is Options.FromRound, as far as it applies to the current chain.
	fromRound round.Number
	// From ownRound on, a segment counts only if it has Options.Namespaces.
	ownRound round.Number
	// lacksStartRecord is set until that is stored. Until then, start follows the floor.
	lacksStartRecord bool
	// lowestRound is the first round of the segments that the first survey has found or this archiver has written.
	lowestRound round.Number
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
	// lacking has the first and last round of each counted entry of namespaces whose bytes the segment does not have.
	lacking []roundRange
	// uncertified has the kept rounds that lack a certificate, although they hold a stored entry or a part of one that spans rounds.
	uncertified []*round.Header
}

func newSegmentSummary(s *segment, keptCount int, lacking []roundRange) *segmentSummary {
	summary := &segmentSummary{namespaces: s.namespaces, lacking: lacking}
	for _, stored := range s.rounds[:keptCount] {
		if header := stored.header; stored.certificate.length == 0 && !header.Term.IsZero() && (stored.data.length > 0 || len(header.Fragments) > 0) {
			summary.uncertified = append(summary.uncertified, header)
		}
	}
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
	a.inventory.stored = removeRounds(mergeRanges(ranges), a.listCertifiableRounds())
	a.subtractLackingEntries()
}

// subtractLackingEntries makes the last round of each lacking entry a hole while the entry is retained, and then notes its loss.
func (a *Archiver) subtractLackingEntries() {
	i, excused := &a.inventory, a.listExcusedRanges()
	var incomplete []roundRange
	i.lostStarts, i.lastLackingRound = nil, 0
	for name, stored := range i.segments {
		if name.last+1 < i.start { // It is kept only for the entries that it has.
			continue
		}
		for _, entry := range cmp.Or(stored.summary, &segmentSummary{}).lacking {
			switch {
			case containsRound(excused, entry.first) || i.hasEntry(entry):
			case entry.first >= a.floor:
				incomplete = append(incomplete, roundRange{entry.last, entry.last})
			case !i.lacksStartRecord || containsRound(i.stored, entry.first): // Otherwise it precedes the archive's start.
				i.lostStarts, i.lastLackingRound = append(i.lostStarts, roundRange{entry.first, entry.first}), max(i.lastLackingRound, entry.last)
			}
		}
	}
	i.stored = removeRounds(i.stored, incomplete)
}

// hasEntry reports whether a segment has the last round of an entry, and is not known to lack the entry.
func (i *inventory) hasEntry(entry roundRange) bool {
	return i.hasRound(entry.last, func(stored *storedSegment) bool {
		return stored.summary == nil || !slices.Contains(stored.summary.lacking, entry)
	})
}

// hasRound reports whether a segment that isMatch accepts has round number.
func (i *inventory) hasRound(number round.Number, isMatch func(*storedSegment) bool) bool {
	for name, stored := range i.segments {
		if kept := i.getRange(name); kept.first <= number && number <= kept.last && isMatch(stored) {
			return true
		}
	}
	return false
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
	if a.inventory.lacksStartRecord {
		start = a.floor
	}
	return subtractRanges(roundRange{start, endlessRound}, a.inventory.stored, a.listExcusedRanges())
}

// advanceStart forgets the expired rounds before the first hole, so that later surveys list only the others.
func (a *Archiver) advanceStart() {
	i := &a.inventory
	if !i.lacksStartRecord && len(i.lostStarts) == 0 {
		i.start = min(a.floor, a.listHoles()[0].first)
		// An earlier segment may have an entry that one of the others lacks.
		keptRound := max(1, i.start) - 1
		for name := range i.segments {
			if name.last+1 >= i.start {
				keptRound = min(keptRound, name.first)
			}
		}
		maps.DeleteFunc(i.segments, func(name segmentName, _ *storedSegment) bool { return name.last < keptRound })
	}
}
