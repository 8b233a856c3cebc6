package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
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

// unreadableError reports a round that the network has failed to supply.
type unreadableError struct {
	number round.Number
	error
	// entry is zero unless only its bytes are known to be unreadable.
	entry round.Reference
}

func (e unreadableError) Unwrap() error { return e.error }

// preparedRound has everything of a round but the bytes of references.
type preparedRound struct {
	header             *round.Header
	index, certificate []byte
	references         []round.Reference
	// bitIndexes has the position in index of each reference's bit.
	bitIndexes []int
	// lacking is that of segmentSummary.
	lacking []roundRange
	err     error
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
		return fmt.Errorf("%w: the archive has a base or a launch that the nodes which answered lack", reader.ErrUnavailable)
	case proof == nil || proof.Checkpoint.Round.Number < a.pending[len(a.pending)-1].Number:
		return fmt.Errorf("%w: no checkpoint has been committed since the last base", reader.ErrUnavailable)
	case a.next < proof.Checkpoint.FirstRound:
		return fmt.Errorf("%w: the checkpoint describes only the rounds from %d on", reader.ErrExpired, proof.Checkpoint.FirstRound)
	}
	namespaces := mergeNamespaces(a.listNamespaces(a.next), a.neighborNamespaces)
	rounds, failure := a.prepareRounds(ctx, proof.Checkpoint, namespaces)
	for len(rounds) > 0 {
		name := a.getSegmentName(h, rounds[len(rounds)-1].header)
		floor := a.options.Network.GetProof().GetCheckpoint().GetFloor()
		if a.inventory.lacksStartRecord && name.first < floor && (name.last+1 < floor || len(a.inventory.stored) > 0 || errors.Is(failure, reader.ErrExpired)) {
			return fmt.Errorf("%w: the archive starts at round %d or later, because a loss would follow its first segment", reader.ErrExpired, floor)
		}
		if a.inventory.segments[name] != nil { // It is damaged or has other namespaces, and is never replaced.
			if rounds = rounds[:len(rounds)-1]; len(rounds) == 0 {
				return cmp.Or(failure, fmt.Errorf("the unusable segment %s can be stored again only with a further round", name))
			}
			continue
		}
		err := a.writeSegment(ctx, h, proof, &segment{segmentName: name, namespaces: namespaces, proof: proof.Encode()}, rounds)
		unreadable, isUnreadable := errors.AsType[unreadableError](err)
		if !isUnreadable {
			return cmp.Or(err, failure)
		}
		if a.omitSpanningEntry(rounds, unreadable) {
			continue
		}
		rounds, failure = slices.DeleteFunc(rounds, func(prepared preparedRound) bool { return prepared.header.Number >= unreadable.number }), err
	}
	return failure
}

// omitSpanningEntry removes the failed entry from its last round if an earlier round may be the lost one, so that the other
// entries are stored. The round stays a hole while the entry is retained, and gets no second incomplete copy.
func (a *Archiver) omitSpanningEntry(rounds []preparedRound, failure unreadableError) (isOmitted bool) {
	first, last := failure.entry.Round.Number, failure.number
	if first == 0 || first == last || !errors.Is(failure, reader.ErrUnavailable) || a.inventory.hasRound(last, func(*storedSegment) bool { return true }) {
		return false
	}
	prepared := &rounds[slices.IndexFunc(rounds, func(prepared preparedRound) bool { return prepared.header.Number == last })]
	if len(prepared.references) == 1 {
		return false
	}
	index := slices.Index(prepared.references, failure.entry)
	prepared.flipBit(prepared.bitIndexes[index])
	prepared.references, prepared.bitIndexes = slices.Delete(prepared.references, index, index+1), slices.Delete(prepared.bitIndexes, index, index+1)
	prepared.lacking = append(prepared.lacking, roundRange{first, last})
	a.options.Logger.Warn("an entry is unreadable, so its last round is stored without it, and will be retried", "last_round", last, "error", failure.error)
	return true
}

func (p *preparedRound) flipBit(bitIndex int) { p.index[bitIndex/8] ^= 1 << (bitIndex % 8) }

// getSegmentName returns the name of a segment with the pending rounds up to last.
func (a *Archiver) getSegmentName(h *history, last *round.Header) segmentName {
	return segmentName{a.next, last.Number, h.current.GetConfigurationVersion()}
}

// prepareRounds returns the first pending rounds. An error concerns the round after them.
func (a *Archiver) prepareRounds(ctx context.Context, committed *checkpoint.Checkpoint, namespaces []string) ([]preparedRound, error) {
	rounds := make([]preparedRound, len(a.pending))
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRoundCount)
	for index, header := range a.pending {
		prepared := &rounds[index]
		group.Go(func() error {
			// Earlier rounds have started, so a failure cancels none of them.
			if prepared.header, prepared.err = header, context.Cause(failed); prepared.err == nil {
				prepared.err = a.prepareRound(ctx, committed, namespaces, prepared, index == len(rounds)-1)
			}
			return prepared.err
		})
	}
	if group.Wait() == nil {
		return rounds, nil
	}
	count := slices.IndexFunc(rounds, func(prepared preparedRound) bool { return prepared.err != nil })
	return rounds[:count], unreadableError{number: rounds[count].header.Number, error: rounds[count].err}
}

func (a *Archiver) prepareRound(ctx context.Context, committed *checkpoint.Checkpoint, namespaces []string, prepared *preparedRound, isLast bool) error {
	header := prepared.header
	cells, err := a.options.Network.ReadIndexCells(ctx, header)
	if err != nil {
		return fmt.Errorf("read the index of round %d: %w", header.Number, err)
	}
	encoded, err := certificate.VerifyIndex(a.archive.codec, header, cells)
	if err != nil {
		return err
	}
	entries := header.ListIndexEntries(encoded)
	prepared.index = slices.Concat(cells...)
	bitmapStart := 8 * len(prepared.index)
	prepared.index = append(prepared.index, make([]byte, (len(entries)+7)/8)...)
	for position, entry := range entries {
		if _, isSelected := slices.BinarySearch(namespaces, entry.Namespace); !isSelected {
			continue
		}
		if isStored, err := a.selectsEntry(ctx, committed, entry.Reference, prepared); err != nil {
			return err
		} else if isStored {
			prepared.flipBit(bitmapStart + position)
			prepared.references, prepared.bitIndexes = append(prepared.references, entry.Reference), append(prepared.bitIndexes, bitmapStart+position)
		}
	}
	// A fragment's namespace is known only in its last round.
	if len(prepared.references)+len(header.Fragments) > 0 || isLast && header.ID != committed.Round {
		prepared.certificate, err = a.readCertificate(ctx, header)
	}
	return err
}

// selectsEntry reports whether the archive stores an entry of its namespaces that ends in prepared.
// It does so even if the entry's first round is in a hole, because that may still be filled.
func (a *Archiver) selectsEntry(ctx context.Context, committed *checkpoint.Checkpoint, reference round.Reference, prepared *preparedRound) (bool, error) {
	first, last := reference.Round.Number, prepared.header.Number
	isStored := containsRound(a.inventory.stored, first)
	if first < a.next && (first < a.floor || !isStored && containsRound(a.listExcusedRanges(), first)) {
		if committed.CountsRange(first, last) {
			prepared.lacking = append(prepared.lacking, roundRange{first, last})
		}
		a.options.Logger.Warn("an entry is left out, because its first round has expired or is omitted", "reference", reference, "last_round", last)
		return false, nil
	}
	return countsEntry(committed, reference, last, func(visit func(*round.Header)) error {
		return a.options.Network.WalkReference(ctx, reference, func(header *round.Header, _ round.Extent) error {
			visit(header)
			return nil
		})
	})
}

// readCertificate returns nil if the network answers but does not supply the certificate, because to wait for it might lose the data too.
func (a *Archiver) readCertificate(ctx context.Context, header *round.Header) ([]byte, error) {
	if known := a.inventory.foundCertificates[header.ID]; known != nil || header.Term.IsZero() {
		return known, nil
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
	a.options.Logger.Warn("a round is stored without its certificate, which each survey requests again", "round", header.Number, "error", err)
	a.updateStatus(func(status *Status) { status.MissingCertificateCount++ })
	return nil, nil
}

// writeSegment completes s with rounds, which are the first pending ones, and stores it. It streams their
// bytes, so its memory does not depend on their length. A failure of the network is an unreadableError.
func (a *Archiver) writeSegment(ctx context.Context, h *history, proof *checkpoint.Proof, s *segment, rounds []preparedRound) (err error) {
	last := &rounds[len(rounds)-1]
	if last.certificate == nil && len(rounds) < len(a.pending) {
		if last.certificate, err = a.readCertificate(ctx, last.header); err != nil {
			return unreadableError{number: s.last, error: err}
		}
	}
	var indexes, certificates [][]byte
	var references []round.Reference
	var roundIndexes []int
	var lacking []roundRange
	for index, prepared := range rounds {
		stored := storedRound{header: prepared.header, index: span{length: int64(len(prepared.index))}, certificate: span{length: int64(len(prepared.certificate))}}
		for _, reference := range prepared.references {
			references, roundIndexes, stored.data.length = append(references, reference), append(roundIndexes, index), stored.data.length+reference.Length
		}
		lacking = append(lacking, prepared.lacking...)
		s.rounds, indexes, certificates = append(s.rounds, stored), append(indexes, prepared.index), append(certificates, prepared.certificate)
	}
	if _, err := judgeSegment(h, s, last.certificate); err != nil {
		return fmt.Errorf("readers would refuse %s: %w", s.segmentName, err)
	}
	if err := a.storeUpdates(ctx, h, s.version); err != nil {
		return err
	}
	metadata := s.encodeMetadata()
	s.metadataBytes = len(metadata) - prefixBytes
	s.assignOffsets()
	startedAt := time.Now()
	fetchedCount, err := a.uploadSegment(ctx, s, slices.Concat(slices.Concat([][]byte{metadata}, indexes, certificates)...), references)
	switch {
	case fetchedCount < len(references):
		failed := references[fetchedCount]
		return unreadableError{rounds[roundIndexes[fetchedCount]].header.Number, fmt.Errorf("read the entry %s: %w", failed, err), failed}
	case errors.Is(err, fs.ErrExist): // Another archiver has written it, or an attempt whose reply was lost.
		return cmp.Or(a.addSegment(ctx, s.segmentName), errInventoryChanged)
	case err != nil:
		return err
	}
	a.next, a.pending = s.last+1, a.pending[len(rounds):]
	a.skipExponent = max(0, a.skipExponent+1-bits.Len(uint(len(rounds))))
	a.prioritizeDeferred(s.first - 1)
	a.inventory.segments[s.segmentName] = &storedSegment{summary: newSegmentSummary(s, len(s.rounds), lacking)}
	a.inventory.lowestRound = min(a.inventory.lowestRound, s.first)
	a.updateStored()
	a.updateStatus(func(status *Status) {
		status.SegmentCount, status.EntryCount, status.ByteCount = status.SegmentCount+1, status.EntryCount+int64(len(references)), status.ByteCount+s.countBytes()
	})
	a.options.Logger.Info("stored a segment", "first_round", s.first, "last_round", s.last, "entry_count", len(references), "bytes", s.countBytes(),
		"duration", time.Since(startedAt).Round(time.Millisecond), "remaining_rounds", proof.Checkpoint.Round.Number-s.last)
	defer a.updateProgress()
	if err := a.settleStart(ctx); err != nil {
		return err
	}
	return a.recordFlawedSegments(ctx)
}

// storeUpdates stores the updates up to version, unless the store has shown them since the last survey.
func (a *Archiver) storeUpdates(ctx context.Context, h *history, version uint64) error {
	if version == 0 || a.inventory.storedVersions[version] || h.versions[version] == nil {
		return nil
	}
	err := a.storeObject(ctx, getUpdatesKey(version), h.versions[version].EncodeUpdates())
	if err == nil {
		a.inventory.storedVersions[version] = true
	}
	return err
}

// storeObject creates an object whose key determines its content, unless it exists.
func (a *Archiver) storeObject(ctx context.Context, key string, content []byte) error {
	if err := a.options.Store.Put(ctx, key, int64(len(content)), bytes.NewReader(content)); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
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
