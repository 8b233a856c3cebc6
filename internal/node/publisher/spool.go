package publisher

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// recoverQueue deletes unfinished uploads and acknowledged submissions, and lists the others.
func (p *Publisher) recoverQueue(opened *publishing.QueueOpened) error {
	fileSystem, directory := p.options.FS, p.options.Directory
	legacy, err := readQueuePosition(p.options.Store)
	if err != nil {
		return err
	}
	if err := vfs.MakeDirectories(fileSystem, directory); err != nil {
		return err
	}
	// A killed process may have renamed a submission without this sync.
	if err := fileSystem.SyncDirectory(directory); err != nil {
		return err
	}
	entries, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return err
	}
	recovered, lines, err := openLedger(p.options, entries)
	if err != nil {
		return err
	}
	p.ledger, p.nextSequence = recovered, legacy.End.Sequence+1
	acknowledged := map[uint64]round.Hash{}
	for _, line := range lines {
		for _, name := range line.Undeleted {
			removed, _ := parseFileName(name, 0) // Each name is that of a queued file.
			acknowledged[removed.Sequence], p.nextSequence = removed.Digest, max(p.nextSequence, removed.Sequence+1)
		}
		for _, record := range line.Records {
			p.nextSequence = max(p.nextSequence, record.Sequence+1)
			if record.EndsSubmission() {
				acknowledged[record.Sequence] = record.Digest
			}
		}
	}
	for _, entry := range entries {
		switch found, isSubmission := parseFileName(entry.Name(), entry.Size()); {
		case isSubmission && found.Length > 0 && found.Sequence >= legacy.Start.Sequence && acknowledged[found.Sequence] != found.Digest:
			file := &queueFile{Submission: found, path: filepath.Join(directory, entry.Name()), allocation: &allocation{namespace: found.Namespace, bytes: found.Length}}
			p.files[found.Sequence], p.allocations[file.allocation] = file, struct{}{}
			opened.Submissions, p.nextSequence = append(opened.Submissions, found), max(p.nextSequence, found.Sequence+1)
		case isSubmission || strings.HasSuffix(entry.Name(), vfs.TemporarySuffix):
			if err := vfs.RemoveIfExists(fileSystem, filepath.Join(directory, entry.Name())); err != nil {
				return err
			}
		}
	}
	for _, line := range lines {
		// A subset of a round's tentative records would be taken for all of its submissions.
		hasQueued := slices.ContainsFunc(line.Records, func(record publishing.Acknowledgement) bool {
			return record.IsTentative() && !record.IsForeign && p.files[record.Sequence] != nil
		})
		for _, record := range line.Records {
			if hasQueued && record.IsTentative() || p.options.Now().Sub(line.WrittenAt) < recordLifetime {
				opened.Acknowledgements = append(opened.Acknowledgements, record)
			}
		}
	}
	return nil
}

// Read implements publishing.Spool.
func (p *Publisher) Read(sequence uint64, offset int64, buffer []byte) error {
	p.mutex.Lock()
	file := p.files[sequence]
	if file != nil {
		file.allocation.packedBytes = offset
	}
	p.mutex.Unlock()
	if file == nil {
		return fmt.Errorf("submission %d is not in the queue", sequence)
	}
	return removePaths(file.readVerified(p.options.FS, offset, buffer))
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
func (p *Publisher) Record(records []publishing.Acknowledgement) error {
	var finished []publishing.Submission
	p.mutex.Lock()
	for _, record := range records {
		if file := p.files[record.Sequence]; record.EndsSubmission() && file != nil && !file.isAcknowledged {
			file.isAcknowledged, finished = true, append(finished, file.Submission)
			delete(p.allocations, file.allocation)
		}
	}
	p.ledger.addToTotals(finished)
	p.mutex.Unlock()
	return p.ledger.appendRecords(records, finished)
}

// Remove implements publishing.Spool.
func (p *Publisher) Remove(sequences []uint64) error {
	var names []string
	p.mutex.Lock()
	for _, sequence := range sequences {
		if file := p.files[sequence]; file != nil {
			names = append(names, filepath.Base(file.path))
			delete(p.files, sequence)
			delete(p.allocations, file.allocation)
		}
	}
	p.mutex.Unlock()
	return p.ledger.deleteFiles(names)
}
