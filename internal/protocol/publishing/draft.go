package publishing

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// maxSharingCount bounds the namespaces in one round. Each can have two
// fragments: the end of one entry and the start of another.
const maxSharingCount = round.MaxFragmentCount / 2

// draft is a round before it is signed. Data is only ever appended, so a row can
// be encoded as soon as it is full.
type draft struct {
	releaseAt time.Duration
	// summary, which may be nil, is the start of the data, and pieces are the rest.
	summary []byte
	pieces  []piece
	// usedBytes is each namespace's part of dataBytes plus overheadBytes.
	usedBytes map[string]int
	// overheadBytes is the sum of getOverheadBytes for the pieces.
	dataBytes, overheadBytes int
	// trailer is set when the draft is closed: metadataBytes of metadata, and the index.
	trailer       []byte
	metadataBytes int
	// rows has an entry for each row whose encoding has started.
	rows             []commitment.EncodedRow
	encodingJobCount int
}

func newDraft(releaseAt time.Duration) *draft {
	return &draft{releaseAt: releaseAt, usedBytes: map[string]int{}}
}

// setSummary replaces the data of a draft without pieces.
func (d *draft) setSummary(summary []byte) { d.summary, d.dataBytes = summary, len(summary) }

// demand is what a namespace could still add to a draft, overhead included.
type demand struct {
	owner *namespace
	// pending are its submissions that are not wholly packed. The last may be packed up to lastEnd.
	pending []*submission
	lastEnd int64
	bytes   int
}

func (d demand) getEnd(index int) int64 {
	if index == len(d.pending)-1 {
		return d.lastEnd
	}
	return d.pending[index].Length
}

// planPieces returns what to append to fill capacityBytes. The namespaces get max-min fair shares of the
// whole round. An entry that was cut gets no second piece. Those for which mayStartEntry fails only continue such an entry.
func (d *draft) planPieces(source *queue, mayStartEntry func(*namespace) bool, capacityBytes int) (planned []piece) {
	demands := d.listDemands(source, mayStartEntry, capacityBytes)
	getShare := func(requested demand, level int) int {
		return min(requested.bytes, max(0, level-d.usedBytes[requested.owner.name]))
	}
	level := sort.Search(capacityBytes, func(level int) bool {
		totalBytes := d.dataBytes + d.overheadBytes
		for _, requested := range demands {
			totalBytes += getShare(requested, level+1)
		}
		return totalBytes > capacityBytes
	})
	// The last piece is extended first. Then come the smallest demands, in case
	// the encoders run out of time before the round is full.
	getRank := func(requested demand) int {
		if d.endsWith(requested.pending[0]) {
			return -1
		}
		return min(requested.bytes, level)
	}
	slices.SortStableFunc(demands, func(a, b demand) int { return cmp.Compare(getRank(a), getRank(b)) })
	for _, requested := range demands {
		planned = d.appendPieces(planned, requested, getShare(requested, level))
	}
	return planned
}

// countPlannedBytes returns dataBytes, and about overheadBytes, after planned is packed.
func (d *draft) countPlannedBytes(planned []piece) (dataBytes, overheadBytes int) {
	dataBytes, overheadBytes = d.dataBytes, d.overheadBytes
	for _, next := range planned {
		dataBytes, overheadBytes = dataBytes+next.Length, overheadBytes+next.source.getOverheadBytes(next.position, next.getEnd())
	}
	return dataBytes, overheadBytes
}

// listDemands returns the namespaces that can add data, the least served first.
func (d *draft) listDemands(source *queue, mayStartEntry func(*namespace) bool, capacityBytes int) (demands []demand) {
	freeCount := maxSharingCount - len(d.usedBytes)
	for _, owner := range slices.SortedStableFunc(slices.Values(source.namespaces), func(a, b *namespace) int {
		return cmp.Or(cmp.Compare(a.lastRound, b.lastRound), cmp.Compare(a.lastRoundBytes, b.lastRoundBytes))
	}) {
		pending := owner.listUnpacked()
		if len(pending) == 0 {
			continue
		}
		next, requested := pending[0], demand{owner: owner, pending: pending, lastEnd: pending[len(pending)-1].Length}
		isCut, isSharing := next.isWithinEntry(next.packedBytes), d.usedBytes[owner.name] > 0
		if isCut && isSharing && !d.endsWith(next) || !isSharing && freeCount == 0 {
			continue
		}
		if !mayStartEntry(owner) {
			if !isCut {
				continue
			}
			requested.pending, requested.lastEnd = pending[:1], next.ends[next.countEntries(next.packedBytes)]
		}
		if !isSharing {
			freeCount--
		}
		for index := 0; index < len(requested.pending) && requested.bytes < capacityBytes; index++ {
			addedBytes := d.getAddedBytes(requested.pending[index], requested.getEnd(index))
			requested.bytes = int(min(int64(capacityBytes), int64(requested.bytes)+addedBytes))
		}
		demands = append(demands, requested)
	}
	return demands
}

// getAddedBytes returns the room that queued needs, overhead included, if it is packed up to end next.
func (d *draft) getAddedBytes(queued *submission, end int64) int64 {
	position := queued.packedBytes
	if d.endsWith(queued) {
		position = d.pieces[len(d.pieces)-1].position
	}
	return end - queued.packedBytes + int64(queued.getOverheadBytes(position, end)-queued.getOverheadBytes(position, queued.packedBytes))
}

// appendPieces appends the pieces of requested that fit shareBytes. An entry's last byte
// fits only together with its overhead.
func (d *draft) appendPieces(planned []piece, requested demand, shareBytes int) []piece {
	for index, queued := range requested.pending {
		next, end := piece{source: queued, position: queued.packedBytes}, requested.getEnd(index)
		addedBytes := d.getAddedBytes(queued, end)
		if addedBytes > int64(shareBytes) {
			next.Length = sort.Search(int(min(int64(shareBytes), end-next.position)), func(length int) bool {
				return d.getAddedBytes(queued, next.position+int64(length)+1) > int64(shareBytes)
			})
			if next.Length > 0 {
				planned = append(planned, next)
			}
			break
		}
		next.Length = int(end - next.position)
		planned, shareBytes = append(planned, next), shareBytes-int(addedBytes)
	}
	return planned
}

func (d *draft) endsWith(queued *submission) bool {
	return len(d.pieces) > 0 && d.pieces[len(d.pieces)-1].source == queued
}

// packPieces appends planned pieces until the data is maxDataBytes long.
func (d *draft) packPieces(planned []piece, maxDataBytes int) {
	for _, next := range planned {
		next.Extent = round.Extent{Offset: d.dataBytes, Length: min(next.Length, maxDataBytes-d.dataBytes)}
		if next.Length == 0 {
			return
		}
		addedBytes := int(d.getAddedBytes(next.source, next.getEnd()))
		if d.endsWith(next.source) {
			d.pieces[len(d.pieces)-1].Length += next.Length
		} else {
			d.pieces = append(d.pieces, next)
		}
		next.source.packedBytes = next.getEnd()
		d.dataBytes, d.overheadBytes = d.dataBytes+next.Length, d.overheadBytes+addedBytes-next.Length
		d.usedBytes[next.source.Namespace] += addedBytes
	}
}

// encodeTrailer sets the metadata and the index of a draft that takes no further data. It
// has neither unless an entry ends in it, or it has renewals.
func (d *draft) encodeTrailer(number round.Number, renewals []locatedRun) {
	runs := renewals
	var entries []round.IndexEntry
	var references []round.Reference
	for _, packed := range d.pieces {
		packed.visitRuns(round.ID{Number: number}, func(run locatedRun, entryIndex int) {
			runs, references = append(runs, run), packed.source.appendReferences(references[:0], run, entryIndex)
			for _, reference := range references {
				entries = append(entries, round.IndexEntry{Namespace: packed.source.Namespace, Reference: reference})
			}
		})
	}
	if metadata := encodeRuns(number, runs); len(metadata) > 0 {
		d.metadataBytes, d.trailer = len(metadata), slices.Concat(metadata, round.EncodeIndex(number, entries, len(metadata)))
	}
}

func (d *draft) listFragments(number round.Number) (fragments []round.Fragment) {
	for _, packed := range d.pieces {
		fragments = packed.appendFragments(fragments, number)
	}
	return fragments
}
