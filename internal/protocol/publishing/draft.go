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
// fragments: the end of one submission and the start of another.
const maxSharingCount = round.MaxFragmentCount / 2

// piece is the part that one round holds of a submission.
type piece struct {
	source *submission
	// position is the number of the submission's bytes before the piece.
	position int64
	round.Extent
}

func (p piece) getRemainingBytes() int64 { return p.source.Length - p.position - int64(p.Length) }

// draft is a round before it is signed. Data is only ever appended, so a row can
// be encoded as soon as it is full.
type draft struct {
	releaseAt time.Duration
	pieces    []piece
	// usedBytes is each namespace's part of dataBytes plus entryBytes.
	usedBytes map[string]int
	// entryBytes is the sum of getEntryBytes for the submissions that end in the draft.
	dataBytes, entryBytes int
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

// demand is what a namespace could still add to a draft, index entries included.
type demand struct {
	owner *namespace
	// pending are its submissions that are not wholly packed.
	pending []*submission
	bytes   int
}

// planPieces returns what to append to fill capacityBytes. The namespaces get max-min
// fair shares of the whole round. A submission that was cut gets no second piece.
// closed is the unsigned round before d, or nil.
func (d *draft) planPieces(source *queue, closed *draft, capacityBytes int) (planned []piece) {
	demands := d.listDemands(source, closed, capacityBytes)
	getShare := func(requested demand, level int) int {
		return min(requested.bytes, max(0, level-d.usedBytes[requested.owner.name]))
	}
	level := sort.Search(capacityBytes, func(level int) bool {
		totalBytes := d.dataBytes + d.entryBytes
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
		planned = requested.appendPieces(planned, getShare(requested, level))
	}
	return planned
}

// listDemands returns the namespaces that can add data, the least served first.
func (d *draft) listDemands(source *queue, closed *draft, capacityBytes int) (demands []demand) {
	freeCount := maxSharingCount - len(d.usedBytes)
	for _, owner := range slices.SortedStableFunc(slices.Values(source.namespaces), func(a, b *namespace) int {
		return cmp.Or(cmp.Compare(a.lastRound, b.lastRound), cmp.Compare(a.lastRoundBytes, b.lastRoundBytes))
	}) {
		requested := demand{owner: owner, pending: owner.listPackable(closed, source.committedRound)}
		if len(requested.pending) == 0 {
			continue
		}
		if next := requested.pending[0]; !d.endsWith(next) && slices.ContainsFunc(d.pieces, func(packed piece) bool { return packed.source == next }) {
			continue
		}
		if d.usedBytes[owner.name] == 0 {
			if freeCount == 0 {
				continue
			}
			freeCount--
		}
		for _, queued := range requested.pending {
			addedBytes := int64(queued.getEntryBytes()) + queued.Length - queued.packedBytes
			requested.bytes = int(min(int64(capacityBytes), int64(requested.bytes)+addedBytes))
		}
		demands = append(demands, requested)
	}
	return demands
}

// listPackable returns the submissions that the open draft may take. None starts while a
// predecessor depends on a round after committedRound. So a submission shares every
// undecided round of its predecessors, and cannot count without them.
func (n *namespace) listPackable(closed *draft, committedRound round.Number) (packable []*submission) {
	awaitsCheckpoint := closed != nil && closed.usedBytes[n.name] > 0
	for _, queued := range n.submissions {
		if awaitsCheckpoint && queued.packedBytes == 0 {
			break
		}
		if queued.packedBytes < queued.Length {
			packable = append(packable, queued)
		}
		awaitsCheckpoint = awaitsCheckpoint || queued.lastRound > committedRound || closed != nil && queued.isPartlySigned()
	}
	return packable
}

// appendPieces appends the pieces that fit shareBytes. A submission's last byte
// fits only together with its index entry.
func (d demand) appendPieces(planned []piece, shareBytes int) []piece {
	for _, queued := range d.pending {
		next, entryBytes := piece{source: queued, position: queued.packedBytes}, queued.getEntryBytes()
		remainingBytes := next.getRemainingBytes()
		if remainingBytes > int64(shareBytes-entryBytes) {
			next.Length = int(min(int64(shareBytes), remainingBytes-1))
			if next.Length > 0 {
				planned = append(planned, next)
			}
			break
		}
		next.Length = int(remainingBytes)
		planned, shareBytes = append(planned, next), shareBytes-next.Length-entryBytes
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
		if d.endsWith(next.source) {
			d.pieces[len(d.pieces)-1].Length += next.Length
		} else {
			d.pieces = append(d.pieces, next)
		}
		entryBytes := 0
		if next.getRemainingBytes() == 0 {
			entryBytes = next.source.getEntryBytes()
		}
		next.source.packedBytes += int64(next.Length)
		d.dataBytes, d.entryBytes = d.dataBytes+next.Length, d.entryBytes+entryBytes
		d.usedBytes[next.source.Namespace] += next.Length + entryBytes
	}
}

// getReference returns the reference of a piece's submission, without the header
// hash if it starts in the piece's round, number. Earlier rounds must be signed.
func (p piece) getReference(number round.Number) round.Reference {
	reference := round.Reference{Round: p.source.firstRound, Offset: p.source.firstOffset, Length: p.source.Length, Digest: p.source.Digest}
	if p.position == 0 {
		reference.Round, reference.Offset = round.ID{Number: number}, p.Offset
	}
	return reference
}

func (d *draft) listFragments(number round.Number) (fragments []round.Fragment) {
	for _, packed := range d.pieces {
		if reference := packed.getReference(number); int64(packed.Length) < reference.Length {
			fragments = append(fragments, round.Fragment{
				FirstRound: reference.Round.Number, FirstOffset: reference.Offset, Extent: packed.Extent, RemainingBytes: packed.getRemainingBytes(),
			})
		}
	}
	return fragments
}
