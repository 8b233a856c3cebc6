package store

import (
	"errors"
	"path/filepath"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// quarantineNameFormat is segmentNameFormat for a quarantined segment.
	quarantineNameFormat = segmentNameFormat + ".unreadable"
	// maxSalvageBackoff bounds the checks between two attempts to read a quarantined segment.
	maxSalvageBackoff = 64
)

// quarantineSegment renames the files of an unreadable segment, so that its rounds count as absent and
// can be stored again. It does so only if the rest of the disk works, and overwrites no quarantined log.
func (d *Disk) quarantineSegment(failed *segment) {
	failed.lockWrites()
	defer failed.unlockWrites()
	startedAt := time.Now()
	if !d.canRewriteFormat() {
		return
	}
	isDiskSlow := time.Since(startedAt) >= d.readTimeout
	err := failed.load()
	if failed.getFailure() == nil || isResourceExhaustion(err) || isDiskSlow && errors.Is(err, vfs.ErrReadTimeout) {
		return
	}
	target := d.quarantine.acquire(failed.first, true)
	if target == nil {
		return
	}
	defer d.quarantine.release(target)
	if target.logBytes.Load() > 0 || d.quarantine.hasOtherNameFormat(failed.first) {
		return
	}
	// A file with a corrupt inode cannot be renamed, so the segment moves to other names instead.
	canReplace := func(renameErr error) bool {
		return vfs.IsDamage(renameErr) && !d.segments.hasOtherNameFormat(failed.first)
	}
	if err = failed.fileSystem.Rename(failed.getPathStem()+logSuffix, target.getPathStem()+logSuffix); err == nil {
		// A load rebuilds the index of either log, and the first append syncs the directory too.
		err = failed.fileSystem.Rename(failed.getPathStem()+indexSuffix, target.getPathStem()+indexSuffix)
	} else if canReplace(err) {
		d.quarantine.setNameFormat(target, segmentNameFormat)
	} else {
		return
	}
	if canReplace(err) {
		d.segments.setNameFormat(failed, replacementNameFormat)
		// The next start selects the replacement by any of its files, so the first append repeats this.
		_ = vfs.WriteFile(failed.fileSystem, failed.getPathStem()+indexSuffix, nil)
	}
	target.logBytes.Store(failed.logBytes.Swap(0))
	_ = failed.fileSystem.SyncDirectory(filepath.Dir(failed.getPathStem()))
	_ = failed.loadAllItems() // It records its own failure.
}

// isQuarantined reports whether a quarantined log may hold a round. Its index usually excludes the rounds that are not released yet.
func (d *Disk) isQuarantined(number round.Number) (isHeld bool) {
	source := &Disk{segments: d.quarantine}
	err := source.inspectSegment(number, func(stored *catalog) { isHeld = len(stored.getVariants(number)) > 0 })
	return isHeld || err != nil
}

// canRewriteFormat tells one bad file from a failure of the whole disk.
func (d *Disk) canRewriteFormat() bool {
	format, err := d.metadata.readValue(formatKey)
	return err == nil && d.metadata.writeValue(formatKey, format) == nil
}

// loadAllItems is load without the withdrawals of unreadable items.
func (s *segment) loadAllItems() error {
	s.mutex.Lock()
	s.unreadable = nil
	s.mutex.Unlock()
	return s.load()
}

// salvageSegments copies what is readable in quarantined segments back, since no peer may have
// it. It deletes such a segment once the store has all its intact items.
func (d *Disk) salvageSegments() {
	for _, candidate := range d.quarantine.listSegments() {
		source := d.quarantine.acquire(candidate.first, false)
		if source == nil {
			continue
		}
		if source.backoff.tryAttempt(maxSalvageBackoff) && d.salvageSegment(source) == nil && !source.needsRecheck() {
			_ = d.quarantine.removeSegment(source) // The next attempt repeats it.
		}
		d.quarantine.release(source)
	}
}

func (d *Disk) salvageSegment(source *segment) error {
	source.lockWrites()
	err := source.loadAllItems()
	source.unlockWrites()
	if err != nil {
		return err
	}
	rounds, err := source.appendRounds(nil, d.segments.getOldest(), source.getRange().Last)
	for _, listed := range rounds {
		for _, variant := range listed.Variants {
			if err := d.salvageVariant(round.ID{Number: listed.Number, Hash: variant.Hash}, variant); err != nil {
				return err
			}
		}
	}
	return err
}

// salvageVariant commits the readable items of a quarantined variant that the store lacks.
func (d *Disk) salvageVariant(id round.ID, quarantined Variant) (failure error) {
	isRead := func(err error) bool {
		if !IsMissingOrDamaged(err) {
			failure = errors.Join(failure, err)
		}
		return err == nil
	}
	source := &Disk{segments: d.quarantine}
	header, err := d.ReadHeader(id)
	if IsMissingOrDamaged(err) {
		header, err = source.ReadHeader(id)
	}
	if !isRead(err) {
		return failure
	}
	_, stored, _ := FindVariant(d, id)
	batch := Batch{Header: header, PinnedGroupCount: quarantined.PinnedGroupCount}
	for column := range quarantined.Columns.Subtract(stored.Columns).All() {
		if chunk, err := source.ReadColumn(id, column); isRead(err) && header.RowCount() > 0 {
			batch.Columns = append(batch.Columns, []commitment.VerifiedChunk{chunk})
		}
	}
	if !stored.IsSealed {
		batch.Seal, err = source.ReadSeal(id)
		isRead(err)
	}
	if !stored.IsCertified {
		batch.Certificate, err = source.ReadCertificate(id)
		isRead(err)
	}
	if verdict, err := source.ReadVerdict(id); isRead(err) {
		batch.Verdict = &verdict
	}
	if stored.Hash == id.Hash && len(batch.Columns)+len(batch.Seal)+len(batch.Certificate) == 0 && (stored.IsAccepted || batch.Verdict == nil) {
		return failure
	}
	if err := d.commitBatches([]Batch{batch}); !errors.Is(err, ErrVerdictRefused) {
		failure = errors.Join(failure, err)
	}
	d.segments.changes.recordChange(Range{id.Number, id.Number})
	return failure
}
