package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// concurrentRoundCount bounds the rounds whose index and certificate are read at once.
const concurrentRoundCount = 16

var errUploadEnded = errors.New("the upload has ended")

// preparedRound has everything of a round but the bytes of references.
type preparedRound struct {
	header             *round.Header
	index, certificate []byte
	references         []round.Reference
	err                error
}

// flushRounds stores all pending rounds, or else those before the first that cannot be read.
func (a *Archiver) flushRounds(ctx context.Context) error {
	if len(a.pending) == 0 {
		return nil
	}
	proof := a.options.Network.GetProof()
	h, err := a.archive.extendHistory(nil)
	switch {
	case err != nil:
		return err
	case getBaseVersion(h.current) != a.baseVersion:
		return errRestart
	case proof == nil || proof.Checkpoint.Round.Number < a.pending[len(a.pending)-1].Number:
		return fmt.Errorf("%w: no checkpoint has been committed since the last base", reader.ErrUnavailable)
	case a.next < proof.Checkpoint.FirstRound:
		return fmt.Errorf("%w: the checkpoint describes only the rounds from %d on", reader.ErrExpired, proof.Checkpoint.FirstRound)
	}
	if a.tip.Number == 0 {
		a.updateStatus(func(status *Status) { status.CompleteAt = a.pending[0].ReleasedAt })
	}
	rounds, failure := a.prepareRounds(ctx, proof.Checkpoint)
	for len(rounds) > 0 {
		readCount, err := a.writeSegment(ctx, h, proof, rounds)
		if err == nil {
			break
		} else if readCount == len(rounds) {
			return err
		}
		rounds, failure = rounds[:readCount], err
	}
	if a.holeEnd > 0 && a.next > a.holeEnd {
		return errRestart
	}
	return failure
}

// prepareRounds returns the first pending rounds. An error concerns the round after them.
func (a *Archiver) prepareRounds(ctx context.Context, committed *checkpoint.Checkpoint) ([]preparedRound, error) {
	rounds := make([]preparedRound, len(a.pending))
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRoundCount)
	for index, header := range a.pending {
		prepared := &rounds[index]
		group.Go(func() error {
			// Earlier rounds have started, so a failure cancels none of them.
			if prepared.header, prepared.err = header, context.Cause(failed); prepared.err == nil {
				prepared.err = a.prepareRound(ctx, committed, prepared, index == len(rounds)-1)
			}
			return prepared.err
		})
	}
	if group.Wait() == nil {
		return rounds, nil
	}
	count := slices.IndexFunc(rounds, func(prepared preparedRound) bool { return prepared.err != nil })
	return rounds[:count], rounds[count].err
}

func (a *Archiver) prepareRound(ctx context.Context, committed *checkpoint.Checkpoint, prepared *preparedRound, isLast bool) error {
	header := prepared.header
	cells, err := a.options.Network.ReadIndexCells(ctx, header)
	if err != nil {
		return fmt.Errorf("read the index of round %d: %w", header.Number, err)
	}
	encoded, err := certificate.VerifyIndex(a.archive.codec, header, cells)
	if err != nil {
		return err
	}
	entries, err := header.DecodeIndex(encoded)
	if err != nil {
		return err
	}
	bitmap := make([]byte, (len(entries)+7)/8)
	for position, entry := range entries {
		if isStored, err := a.selectsEntry(ctx, committed, entry, header.Number); err != nil {
			return err
		} else if isStored {
			bitmap[position/8] |= 1 << (position % 8)
			prepared.references = append(prepared.references, entry.Reference)
		}
	}
	prepared.index = slices.Concat(append(cells, bitmap)...)
	// A fragment's namespace is known only in its last round.
	if len(prepared.references)+len(header.Fragments) > 0 || isLast && header.ID != committed.Round {
		prepared.certificate, err = a.readCertificate(ctx, header)
	}
	return err
}

// selectsEntry reports whether the archive stores an entry of the index of round last.
func (a *Archiver) selectsEntry(ctx context.Context, committed *checkpoint.Checkpoint, entry round.IndexEntry, last round.Number) (bool, error) {
	if _, isSelected := slices.BinarySearch(a.options.Namespaces, entry.Namespace); !isSelected {
		return false, nil
	}
	if first := entry.Reference.Round.Number; first < a.next {
		if _, err := a.archive.findNames(ctx, first); errors.Is(err, ErrMissing) || first < a.options.FromRound {
			a.options.Logger.Warn("an entry is left out, because it starts before the archived rounds", "reference", entry.Reference, "last_round", last)
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return countsEntry(committed, entry.Reference, last, func(visit func(*round.Header)) error {
		return a.options.Network.WalkReference(ctx, entry.Reference, func(header *round.Header, _ round.Extent) error {
			visit(header)
			return nil
		})
	})
}

// readCertificate returns nil if the network answers but has lost the certificate, because to wait for it would lose the data too.
func (a *Archiver) readCertificate(ctx context.Context, header *round.Header) ([]byte, error) {
	if header.Term.IsZero() {
		return nil, nil
	}
	source := listing.ReaderSource{Reader: a.options.Network}
	var found *certificate.Certificate
	err := source.ConfirmAbsence(ctx, func() (err error) {
		found, err = source.ReadCertificate(ctx, header)
		return err
	})
	if err == nil {
		return found.Encode(), nil
	}
	if a.options.Network.GetProof().GetCheckpoint().GetFloor() > header.Number {
		return nil, fmt.Errorf("%w: round %d has left the retention window", reader.ErrExpired, header.Number)
	}
	if !errors.Is(err, reader.ErrAbsent) && !errors.Is(err, certificate.ErrNotCertified) {
		return nil, err
	}
	a.options.Logger.Warn("a round is stored without its certificate", "round", header.Number, "error", err)
	a.updateStatus(func(status *Status) { status.MissingCertificateCount++ })
	return nil, nil
}

// writeSegment stores the first pending rounds. It streams their bytes, so its memory does not depend on their
// length. If the network fails, readCount rounds were complete. After any other result, readCount is len(rounds).
func (a *Archiver) writeSegment(ctx context.Context, h *history, proof *checkpoint.Proof, rounds []preparedRound) (readCount int, err error) {
	last := &rounds[len(rounds)-1]
	if last.certificate == nil && len(rounds) < len(a.pending) {
		if last.certificate, err = a.readCertificate(ctx, last.header); err != nil {
			return len(rounds), err
		}
	}
	s := &segment{segmentName: segmentName{a.next, last.header.Number, h.current.GetConfigurationVersion()}, namespaces: a.options.Namespaces, proof: proof.Encode()}
	var indexes, certificates [][]byte
	var references []round.Reference
	var roundIndexes []int
	for index, prepared := range rounds {
		stored := storedRound{header: prepared.header, index: span{length: int64(len(prepared.index))}, certificate: span{length: int64(len(prepared.certificate))}}
		for _, reference := range prepared.references {
			references, roundIndexes, stored.data.length = append(references, reference), append(roundIndexes, index), stored.data.length+reference.Length
		}
		s.rounds, indexes, certificates = append(s.rounds, stored), append(indexes, prepared.index), append(certificates, prepared.certificate)
	}
	if _, err := judgeSegment(h, s, last.certificate); err != nil {
		return len(rounds), fmt.Errorf("readers would refuse %s: %w", s.segmentName, err)
	}
	if s.version != a.storedVersion {
		updates := h.current.EncodeUpdates()
		if err := a.options.Store.Put(ctx, getUpdatesKey(s.version), int64(len(updates)), bytes.NewReader(updates)); err != nil {
			return len(rounds), err
		}
		a.storedVersion = s.version
	}
	metadata := s.encodeMetadata()
	s.metadataBytes = len(metadata) - prefixBytes
	s.assignOffsets()
	startedAt := time.Now()
	fetchedCount, err := a.uploadSegment(ctx, s, slices.Concat(slices.Concat([][]byte{metadata}, indexes, certificates)...), references)
	if fetchedCount < len(references) {
		return roundIndexes[fetchedCount], fmt.Errorf("read the entry %s: %w", references[fetchedCount], err)
	} else if err != nil {
		return len(rounds), err
	}
	a.tip, a.next, a.pending, a.flushedAt = last.header.ID, s.last+1, a.pending[len(rounds):], time.Now()
	a.recordRound(last.header)
	a.updateStatus(func(status *Status) {
		status.SegmentCount, status.EntryCount, status.ByteCount = status.SegmentCount+1, status.EntryCount+int64(len(references)), status.ByteCount+s.countBytes()
	})
	a.options.Logger.Info("stored a segment", "first_round", s.first, "last_round", s.last, "entry_count", len(references), "bytes", s.countBytes(),
		"duration", time.Since(startedAt).Round(time.Millisecond), "remaining_rounds", proof.Checkpoint.Round.Number-s.last)
	return len(rounds), nil
}

// uploadSegment stores evidence and then the bytes of references. fetchedCount is below their count only if the network has failed.
func (a *Archiver) uploadSegment(ctx context.Context, s *segment, evidence []byte, references []round.Reference) (fetchedCount int, _ error) {
	input, output := io.Pipe()
	fetchContext, cancel := context.WithCancelCause(ctx)
	var download errgroup.Group
	download.Go(func() error {
		var writtenBytes int64
		buffered := bufio.NewWriterSize(output, blockBytes)
		err := a.options.Network.FetchAll(fetchContext, references, func(index int, data []byte) error {
			if writtenBytes += int64(len(data)); writtenBytes == references[index].Length {
				fetchedCount, writtenBytes = index+1, 0
			}
			_, err := buffered.Write(data)
			return err
		})
		if err == nil {
			err = buffered.Flush()
		}
		if errors.Is(context.Cause(fetchContext), errUploadEnded) {
			err, fetchedCount = nil, len(references)
		}
		output.CloseWithError(err)
		return err
	})
	uploadError := a.options.Store.Put(ctx, s.String(), s.countBytes(), io.MultiReader(bytes.NewReader(evidence), input))
	cancel(errUploadEnded)
	input.Close()
	err := cmp.Or(download.Wait(), uploadError)
	return fetchedCount, err
}
