package publisher

import (
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

const (
	ledgerNameFormat = "rounds-%010d.log"
	// segmentDuration is how long a segment takes new frames.
	segmentDuration = publishing.RetryWindow / 4
	// ledgerLifetime has a margin for a corrected clock.
	ledgerLifetime = publishing.RetryWindow * 5 / 4
)

// ledgerItem is the text of a frame of the ledger.
type ledgerItem struct {
	WrittenAt time.Time `json:"written_at"`
	// Signed is the round whose keys are the frame's data. Such an item has no further field.
	Signed    round.ID         `json:"signed,omitzero"`
	Committed []committedRound `json:"committed,omitempty"`
	// Published are the sequences that Totals include from now on.
	Published []uint64 `json:"published,omitempty"`
	// Totals replaces what earlier items say of these namespaces. The first write to a segment has all of them.
	Totals map[string]Volume `json:"totals,omitempty"`
}

type committedRound struct {
	ID                  round.ID `json:"id"`
	IsDurabilityReduced bool     `json:"is_durability_reduced,omitzero"`
}

type ledgerSegment struct {
	number    uint64
	createdAt time.Time
}

// ledger is the log of the keys of this publisher's recent rounds, and of each namespace's total.
type ledger struct {
	totals atomic.Pointer[map[string]Volume]

	mutex    sync.Mutex
	writer   segmentWriter
	segments []ledgerSegment
	// unwritten is what failed writes have left.
	unwritten struct {
		rounds    []publishing.StoredRound
		published []uint64
	}
}

// ledgerContents is what openLedger has found.
type ledgerContents struct {
	// rounds is publishing.QueueOpened.Rounds, and published is sorted.
	rounds    []publishing.StoredRound
	published []uint64
	hasTotals bool
}

// openLedger reads the segments among entries. Their totals replace those of initial.
func openLedger(options Options, entries []fs.FileInfo, initial map[string]Volume) (l *ledger, found ledgerContents, _ error) {
	l, totals := &ledger{writer: segmentWriter{options: options, nameFormat: ledgerNameFormat}}, initial
	committed, isExpired := map[round.ID]committedRound{}, map[round.ID]bool{}
	for _, number := range l.writer.listSegments(entries) {
		content, err := vfs.ReadFile(options.FS, l.writer.getPath(number))
		if err != nil {
			return nil, found, err
		}
		segment := ledgerSegment{number: number}
		for item, data := range decodeFrames[ledgerItem](content) {
			if item.Signed != (round.ID{}) {
				found.rounds = append(found.rounds, publishing.StoredRound{ID: item.Signed, Keys: data.bytes})
			}
			for _, listed := range item.Committed {
				committed[listed.ID], isExpired[listed.ID] = listed, options.Now().Sub(item.WrittenAt) >= ledgerLifetime
			}
			segment.createdAt, found.published = item.WrittenAt, append(found.published, item.Published...)
			found.hasTotals = found.hasTotals || len(item.Totals) > 0
			maps.Copy(totals, item.Totals)
		}
		l.segments = append(l.segments, segment)
	}
	found.rounds = slices.DeleteFunc(found.rounds, func(signed publishing.StoredRound) bool { return isExpired[signed.ID] })
	for index := range found.rounds {
		stored := &found.rounds[index]
		listed, isCommitted := committed[stored.ID]
		stored.IsCommitted, stored.IsDurabilityReduced = isCommitted, listed.IsDurabilityReduced
	}
	slices.Sort(found.published)
	l.totals.Store(&totals)
	return l, found, nil
}

// getTotals returns a map that is never modified.
func (l *ledger) getTotals() map[string]Volume { return *l.totals.Load() }

// addToTotals needs Publisher.mutex, so that GetUsage counts each submission once.
func (l *ledger) addToTotals(finished []*storedSubmission) {
	totals := maps.Clone(l.getTotals())
	for _, submission := range finished {
		total := totals[submission.Namespace]
		totals[submission.Namespace] = Volume{total.SubmissionCount + len(submission.ListEntries()), total.Bytes + submission.Length}
	}
	l.totals.Store(&totals)
}

// appendItems durably stores rounds, and the sequences and the totals of the namespaces of finished.
func (l *ledger) appendItems(rounds []publishing.StoredRound, finished []*storedSubmission) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, totals := l.writer.options.Now(), l.getTotals()
	last := ledgerItem{WrittenAt: now, Totals: map[string]Volume{}}
	for _, submission := range finished {
		l.unwritten.published, last.Totals[submission.Namespace] = append(l.unwritten.published, submission.Sequence), totals[submission.Namespace]
	}
	l.unwritten.rounds, last.Published = append(l.unwritten.rounds, rounds...), l.unwritten.published
	if l.writer.writtenBytes > 0 && now.Sub(l.segments[len(l.segments)-1].createdAt) > segmentDuration {
		l.writer.endSegment()
	}
	if l.writer.writtenBytes == 0 {
		l.segments = slices.DeleteFunc(l.segments, func(failed ledgerSegment) bool { return failed.number == l.writer.number })
		l.segments, last.Totals = append(l.segments, ledgerSegment{l.writer.number, now}), totals
	}
	var frames []byte
	for _, stored := range l.unwritten.rounds {
		if stored.IsCommitted {
			last.Committed = append(last.Committed, committedRound{stored.ID, stored.IsDurabilityReduced})
		} else {
			frames = appendFrame(frames, ledgerItem{WrittenAt: now, Signed: stored.ID}, stored.Keys)
		}
	}
	if err := l.writer.writeFrames(appendFrame(frames, last)); err != nil {
		return fmt.Errorf("record acknowledgements: %w", err)
	}
	l.unwritten.rounds, l.unwritten.published = nil, nil
	return l.deleteExpired(now)
}

func (l *ledger) deleteExpired(now time.Time) error {
	for len(l.segments) > 1 && now.Sub(l.segments[0].createdAt).Abs() > ledgerLifetime+segmentDuration {
		if err := vfs.RemoveIfExists(l.writer.options.FS, l.writer.getPath(l.segments[0].number)); err != nil {
			return err
		}
		l.segments = l.segments[1:]
	}
	return nil
}
