package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// A survey checks up to maxCheckCount retained segments that are new or have changed,
	// concurrentCheckCount at a time. It starts none after maxCheckDuration.
	maxCheckCount, concurrentCheckCount = 256, 16
	maxCheckDuration                    = 10 * time.Second
	// Indexes of up to maxJointIndexBytes in all are read with one request.
	maxJointIndexBytes = 8 << 20
)

// checkRetainedSegments checks the newest unchecked segments. One that cannot be read now, as in cold storage, still counts.
func (a *Archiver) checkRetainedSegments(ctx context.Context) {
	var names []segmentName
	for name, stored := range a.inventory.segments {
		if kept := a.inventory.getRange(name); !stored.isChecked() && !kept.isEmpty() && kept.last >= a.floor {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b segmentName) int { return cmp.Compare(b.last, a.last) })
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(concurrentCheckCount)
	deadline := time.Now().Add(maxCheckDuration)
	for _, name := range names[:min(len(names), maxCheckCount)] {
		if time.Now().After(deadline) {
			break
		}
		stored := a.inventory.segments[name]
		group.Go(func() error {
			if failed.Err() != nil {
				return context.Cause(failed)
			}
			return a.checkSegment(ctx, name, stored)
		})
	}
	a.warnOfFailedCheck(ctx, group.Wait())
	a.updateStored()
}

// findCheckedSegment is inventory.findSegment with a result that has a summary.
func (a *Archiver) findCheckedSegment(ctx context.Context, isMatch func(roundRange) bool) (segmentName, *storedSegment, error) {
	for {
		name, stored := a.inventory.findSegment(isMatch)
		if stored == nil || stored.isChecked() {
			return name, stored, nil
		} else if err := a.addSegment(ctx, name); err != nil {
			return name, nil, err
		}
	}
}

// checkFlawedSegments checks the segments that the records name. They may have been replaced by intact copies.
func (a *Archiver) checkFlawedSegments(ctx context.Context) {
	for _, r := range a.inventory.records {
		name := segmentName{r.first, r.last, r.version}
		if stored := a.inventory.segments[name]; r.kind == kindFlawed && stored != nil && !stored.isChecked() {
			a.warnOfFailedCheck(ctx, a.addSegment(ctx, name))
		}
	}
}

func (a *Archiver) warnOfFailedCheck(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		a.options.Logger.Warn("cannot check a stored segment, and will retry", "error", err)
	}
}

// recordFlawedSegments keeps a restart from counting a flawed segment by its name.
func (a *Archiver) recordFlawedSegments(ctx context.Context) error {
	for name, stored := range a.inventory.segments {
		if stored.damage != nil || stored.summary != nil && len(stored.summary.lacking) > 0 {
			if err := a.addRecord(ctx, record{roundRange{name.first, name.last}, name.version, kindFlawed}); err != nil {
				return err
			}
		}
	}
	return nil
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

// checkSegment sets stored.summary or stored.damage. It verifies the headers, the indexes and the size, and bypasses the caches.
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
	lacking, err := a.checkIndexes(ctx, s, v)
	if err != nil {
		return nil, err
	}
	return newSegmentSummary(s, v.keptCount, lacking), nil
}

// checkIndexes verifies the indexes of the kept rounds, and returns segmentSummary.lacking.
func (a *Archiver) checkIndexes(ctx context.Context, s *segment, v *verdict) (lacking []roundRange, _ error) {
	readSpan, start := a.readUncachedSpan, s.rounds[0].index.offset
	if length := s.getLastRound().index.getEnd() - start; length <= maxJointIndexBytes {
		indexes, err := readSpan(ctx, s.segmentName, span{start, length})
		if err != nil {
			return nil, err
		}
		readSpan = func(_ context.Context, _ segmentName, part span) ([]byte, error) {
			return indexes[part.offset-start:][:part.length], nil
		}
	}
	for _, stored := range s.rounds[:v.keptCount] {
		if stored.header.IndexBytes == 0 {
			continue
		}
		index, err := a.archive.loadIndex(ctx, s, stored, readSpan)
		if err != nil {
			return nil, err
		} else if index.isBitmapDamaged {
			return nil, newBitmapError(s, stored.header.Number)
		}
		for _, entry := range index.entries {
			first := entry.Reference.Round.Number
			if entry.offset == 0 && !entry.Reference.IsZero() && slices.Contains(s.namespaces, entry.Namespace) && v.committed.CountsRange(first, stored.header.Number) {
				lacking = append(lacking, roundRange{first, stored.header.Number})
			}
		}
	}
	return lacking, nil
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
