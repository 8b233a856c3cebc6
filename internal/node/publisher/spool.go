package publisher

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// recoverQueue lists the queued submissions, and deletes unfinished uploads and what is left of finished submissions.
func (p *Publisher) recoverQueue(opened *publishing.QueueOpened) error {
	fileSystem, directory := p.options.FS, p.options.Directory
	if err := vfs.MakeDirectories(fileSystem, directory); err != nil {
		return err
	}
	// A killed process may have created a file without this sync.
	if err := fileSystem.SyncDirectory(directory); err != nil {
		return err
	}
	entries, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return err
	}
	legacy, err := readLegacyQueue(p.options, entries)
	if err != nil {
		return err
	}
	var recorded ledgerContents
	if p.ledger, recorded, err = openLedger(p.options, entries, legacy.totals); err != nil {
		return err
	}
	var logged []*storedSubmission
	if p.log, logged, p.nextSequence, err = openLog(p.options, entries); err != nil {
		return err
	}
	if count := len(recorded.published); count > 0 {
		p.nextSequence = max(p.nextSequence, recorded.published[count-1]+1)
	}
	unusedPaths := map[string]bool{}
	for _, entry := range entries {
		if number, isData := parseDataName(entry.Name()); isData || strings.HasSuffix(entry.Name(), vfs.TemporarySuffix) {
			unusedPaths[filepath.Join(directory, entry.Name())], p.nextSequence = true, max(p.nextSequence, number+1)
		}
	}
	addQueued := func(stored *storedSubmission) {
		stored.allocation = &allocation{namespace: stored.Namespace}
		p.resizeAllocation(stored.allocation, stored.Length, len(stored.ListEntries()))
		p.stored[stored.Sequence], opened.Submissions = stored, append(opened.Submissions, stored.Submission)
	}
	var finished []uint64
	for _, stored := range logged {
		if _, isPublished := slices.BinarySearch(recorded.published, stored.Sequence); isPublished || stored.hasFile && !unusedPaths[stored.path] {
			finished = append(finished, stored.Sequence)
		} else {
			delete(unusedPaths, stored.path)
			addQueued(stored)
		}
	}
	// Neither error is a reason not to start. The next write repeats the removal, and the next start the deletion.
	if len(finished) > 0 || len(logged) == 0 {
		_ = p.log.commitWrite(logWrite{removed: finished})
	}
	for path := range unusedPaths {
		_ = vfs.RemoveIfExists(fileSystem, path)
	}
	migrated, err := p.migrateQueue(legacy, recorded.hasTotals)
	for _, stored := range migrated {
		addQueued(stored)
	}
	opened.Rounds, opened.LegacyAcknowledgements = recorded.rounds, legacy.acknowledgements
	return err
}

// Read implements publishing.Spool.
func (p *Publisher) Read(sequence uint64, offset int64, buffer []byte) error {
	p.mutex.Lock()
	stored := p.stored[sequence]
	if stored != nil {
		p.markPacked(stored.allocation, offset)
	}
	p.mutex.Unlock()
	if stored == nil {
		return fmt.Errorf("submission %d is not in the queue", sequence)
	}
	return removePaths(stored.readVerified(p.options.FS, offset, buffer))
}

// removePaths returns the innermost cause of err, which a customer may see.
func removePaths(err error) error {
	switch wrapper := err.(type) { //nolint:errorlint // Each level is unwrapped in turn.
	case interface{ Unwrap() error }:
		return removePaths(wrapper.Unwrap())
	case interface{ Unwrap() []error }:
		return removePaths(wrapper.Unwrap()[0])
	default:
		return err
	}
}

// Record implements publishing.Spool.
func (p *Publisher) Record(rounds []publishing.StoredRound, published []uint64) error {
	var finished []*storedSubmission
	p.mutex.Lock()
	for _, sequence := range published {
		if stored := p.stored[sequence]; stored != nil {
			finished = append(finished, stored)
			p.resizeAllocation(stored.allocation, 0, 0)
		}
	}
	p.ledger.addToTotals(finished)
	p.mutex.Unlock()
	return p.ledger.appendItems(rounds, finished)
}

// Remove implements publishing.Spool.
func (p *Publisher) Remove(sequences []uint64) error {
	var paths []string
	p.mutex.Lock()
	for _, sequence := range sequences {
		if stored := p.stored[sequence]; stored != nil {
			delete(p.stored, sequence)
			if p.resizeAllocation(stored.allocation, 0, 0); stored.hasFile {
				paths = append(paths, stored.path)
			}
		}
	}
	p.mutex.Unlock()
	var err error
	for _, path := range paths { // These come first, because they may make room for the write.
		err = errors.Join(err, vfs.RemoveIfExists(p.options.FS, path))
	}
	return errors.Join(err, p.log.commitWrite(logWrite{removed: sequences}))
}
