package publishing

import (
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// ContinuationBytes is what an entry needs besides GetEntryBytes if it starts in an earlier round.
const ContinuationBytes = round.ContinuationBytes + originBytes

// GetEntryBytes returns what a round needs for a submission of one entry that ends in it, besides the bytes.
func GetEntryBytes(namespace string) int {
	return round.IndexNamespaceBytes + len(namespace) + round.IndexRecordBytes + keyRunBytes
}

// getOverheadBytes bounds what a piece with the bytes from position to end adds to the index and the metadata.
func (s *submission) getOverheadBytes(position, end int64) int {
	entryCount := s.countEntries(end) - s.countEntries(position)
	if entryCount == 0 {
		return 0
	}
	overheadBytes := GetEntryBytes(s.Namespace) + (entryCount-1)*round.IndexRecordBytes
	if s.isWithinEntry(position) { // The first entry has a run of its own.
		overheadBytes += ContinuationBytes + min(1, entryCount-1)*keyRunBytes
	}
	return overheadBytes
}

// piece is a range of a submission's bytes in one round. It may start and end within an entry.
// Its methods require that the submission's earlier rounds are signed.
type piece struct {
	source *submission
	// position is the number of the submission's bytes before the piece.
	position int64
	round.Extent
}

func (p piece) getEnd() int64 { return p.position + int64(p.Length) }

// startsEntry reports whether the piece has the first byte of an entry.
func (p piece) startsEntry() bool {
	return p.source.getEntryStart(p.source.countEntries(p.getEnd()-1)) >= p.position
}

// getEntryStart returns where an entry starts that has bytes in the piece, whose round is id.
func (p piece) getEntryStart(id round.ID, entryIndex int) start {
	if position := p.source.getEntryStart(entryIndex); position >= p.position {
		return start{id, p.Offset + int(position-p.position)}
	}
	return p.source.cutStart
}

// visitRuns calls visit for each run of the entries that end in the piece, with the index of its first entry.
func (p piece) visitRuns(id round.ID, visit func(run locatedRun, entryIndex int)) {
	source := p.source
	for first, end := source.countEntries(p.position), source.countEntries(p.getEnd()); first < end; {
		at, count := p.getEntryStart(id, first), end-first
		if at.Number != id.Number {
			count = 1
		}
		visit(locatedRun{keyRun{source.getRunID(first), source.fingerprint, uint32(at.offset), uint32(count)}, origin{at.ID, id.Number}}, first)
		first += count
	}
}

// appendFragments appends the piece's parts of the entries that span several rounds.
func (p piece) appendFragments(fragments []round.Fragment, number round.Number) []round.Fragment {
	source := p.source
	entryIndexes := []int{source.countEntries(p.position), source.countEntries(p.getEnd() - 1)}
	if entryIndexes[0] == entryIndexes[1] {
		entryIndexes = entryIndexes[:1]
	}
	for _, entryIndex := range entryIndexes {
		first, end := max(p.position, source.getEntryStart(entryIndex)), min(p.getEnd(), source.ends[entryIndex])
		if end-first < source.entries[entryIndex].Length {
			at := p.getEntryStart(round.ID{Number: number}, entryIndex)
			fragments = append(fragments, round.Fragment{
				FirstRound: at.Number, FirstOffset: at.offset, RemainingBytes: source.ends[entryIndex] - end,
				Extent: round.Extent{Offset: p.Offset + int(first-p.position), Length: int(end - first)},
			})
		}
	}
	return fragments
}

// markSigned adds the piece to its submission's progress.
func (p piece) markSigned(id round.ID) {
	source := p.source
	p.visitRuns(id, func(run locatedRun, _ int) { source.runs = append(source.runs, run) })
	source.signedBytes, source.cutStart = p.getEnd(), p.getEntryStart(id, source.countEntries(p.getEnd()))
}
