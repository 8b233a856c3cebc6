package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// chunkBytes is what a read holds in memory. A reference has one digest, so a longer entry is read twice:
// first to check that digest and to note one for each chunk, and then to pass on the chunks.
const chunkBytes = 64 << 10

// location is a round within its segment.
type location struct {
	segment *segment
	storedRound
}

// findRound calls use for the archive's rounds with this number whose header matches, until it succeeds.
func (a *Archive) findRound(ctx context.Context, number round.Number, isMatch func(*round.Header) bool, use func(location) error) error {
	return a.trySegments(ctx, number, func(s *segment) error {
		if index, isFound := s.findRound(number); isFound && isMatch(s.rounds[index].header) {
			return use(location{s, s.rounds[index]})
		}
		v, err := a.checkHeaders(ctx, s)
		if err == nil {
			_, err = v.findKeptRound(s, number)
		}
		return cmp.Or[error](err, omissionError{fmt.Errorf("the reference's round %d is %w, which has only the rounds that count", number, ErrMissing)})
	})
}

// checkHeaders fails if a header of s is damaged, so that its round is not taken for an omitted one.
func (a *Archive) checkHeaders(ctx context.Context, s *segment) (*verdict, error) {
	h, err := a.readHistory(ctx, s.segmentName)
	if err != nil {
		return nil, err
	}
	if _, err := h.versions[s.version].VerifyHeader(s.getLastRound().header.Encode()); err != nil {
		return nil, newInvalidError(s.segmentName, err)
	}
	return a.readVerdict(ctx, h, s)
}

// confirmOmission returns failure, unless that is an omission which may rest on a damaged header of rounds.
func (a *Archive) confirmOmission(ctx context.Context, rounds []location, failure error) error {
	for index := 0; index < len(rounds) && isOmission(failure); index++ {
		if index == 0 || rounds[index].segment != rounds[index-1].segment {
			_, err := a.checkHeaders(ctx, rounds[index].segment)
			failure = cmp.Or(err, failure)
		}
	}
	return failure
}

// walkReference returns the rounds from the first of reference to its last. Only their hashes are verified.
func (a *Archive) walkReference(ctx context.Context, reference round.Reference) (rounds []location, _ error) {
	isMatch := func(header *round.Header) bool { return header.ID == reference.Round }
	for number, position := reference.Round.Number, int64(0); position < reference.Length || len(rounds) == 0; number++ {
		var last location
		err := a.findRound(ctx, number, isMatch, func(found location) error {
			last = found
			return nil
		})
		if errors.Is(err, ErrMissing) && len(rounds) > 0 && a.isInGap(ctx, number) {
			// Before checkpoints, an entry could count although a round without its bytes did not.
			isMatch = func(header *round.Header) bool { return header.Term == rounds[0].header.Term }
			continue
		} else if err != nil {
			return nil, a.confirmOmission(ctx, rounds, err)
		}
		extent, err := reference.Locate(last.header, position)
		if rounds = append(rounds, last); err != nil {
			return nil, a.confirmOmission(ctx, rounds, omissionError{fmt.Errorf("the reference is %w: %v", ErrMissing, err)}) //nolint:errorlint // Only the network calls a reference unknown.
		}
		position += int64(extent.Length)
		isMatch = func(header *round.Header) bool { return header.Continues(last.header) }
	}
	return rounds, nil
}

// isInGap reports whether a segment claims that round number does not count, and a later round does.
func (a *Archive) isInGap(ctx context.Context, number round.Number) bool {
	return a.trySegments(ctx, number, func(s *segment) error {
		if index, isFound := s.findRound(number); isFound || s.rounds[index].header.Number-number > maxSegmentRounds {
			return ErrMissing
		}
		return nil
	}) == nil
}

// checkSigner rejects a header that the thief of a revoked publisher key could have signed alone.
func (a *Archive) checkSigner(ctx context.Context, found location) error {
	h, err := a.readHistory(ctx, found.segment.segmentName)
	if err != nil || !h.current.IsKeyRevoked(found.header.Term.Configuration) {
		return err
	}
	v, err := a.readVerdict(ctx, h, found.segment)
	if err == nil && !v.isAnchored {
		_, _, err = a.proveSegment(ctx, found.segment, found.header.Number)
	}
	return err
}

// entryReader reads entries, preferably in the order of a list. It is not safe for concurrent use.
type entryReader struct {
	archive *Archive
	stream  *blockStream
	// isSequential is set if the entries that follow in the segment are likely to be read next.
	isSequential bool
	buffer       []byte
}

func (a *Archive) openEntryReader(ctx context.Context, isSequential bool) *entryReader {
	return &entryReader{archive: a, stream: a.blocks.openStream(ctx), isSequential: isSequential}
}

func (r *entryReader) close() { r.stream.close() }

// verifiedEntry is in a signed index, and had its digest when it was read.
type verifiedEntry struct {
	segment *segment
	span
	// digests has one for each chunk. It is nil if the reader's buffer has the whole entry.
	digests []round.Hash
}

// verifyEntry finds reference in a verified index, and checks its bytes.
func (r *entryReader) verifyEntry(reference round.Reference) (entry verifiedEntry, _ error) {
	a, ctx := r.archive, r.stream.ctx
	rounds, err := a.walkReference(ctx, reference)
	if err != nil {
		return entry, err
	}
	last := rounds[len(rounds)-1].header.ID
	err = a.findRound(ctx, last.Number, func(header *round.Header) bool { return header.ID == last }, func(found location) error {
		index, err := a.readIndex(ctx, found.segment, found.storedRound)
		if err == nil {
			err = a.checkSigner(ctx, found)
		}
		if err != nil {
			return err
		}
		stored, err := a.findEntry(ctx, found, index, reference)
		switch {
		case err != nil:
			return err
		case stored == nil:
			return omissionError{fmt.Errorf("the reference is %w, and from the index of round %d", ErrMissing, last.Number)}
		case stored.offset == 0 && index.isBitmapDamaged:
			return newBitmapError(found.segment, last.Number)
		case stored.offset == 0:
			err := fmt.Errorf("the bytes of this entry of the namespace %q are %w", stored.Namespace, ErrMissing)
			if slices.Contains(found.segment.namespaces, stored.Namespace) {
				return a.explainAbsence(ctx, reference.Round.Number, err)
			}
			return omissionError{err}
		}
		entry = verifiedEntry{segment: found.segment, span: span{stored.offset, reference.Length}}
		return r.checkDigest(&entry, reference)
	})
	return entry, a.confirmOmission(ctx, rounds, err)
}

func newDigestError(s *segment, reference round.Reference) error {
	return newInvalidError(s.segmentName, fmt.Errorf("the entry at offset %d of round %d does not have the SHA-256 %s", reference.Offset, reference.Round.Number, reference.Digest))
}

func (r *entryReader) checkDigest(entry *verifiedEntry, reference round.Reference) (err error) {
	if entry.length <= chunkBytes {
		if err := r.readChunk(*entry, 0, entry.length); err != nil {
			return err
		} else if sha256.Sum256(r.buffer) != reference.Digest {
			return newDigestError(entry.segment, reference)
		}
		return nil
	}
	stored := *entry
	entry.digests, err = r.archive.digests.Get(r.stream.ctx, reference, func(ctx context.Context) (digests []round.Hash, _ error) {
		own, whole := r.archive.openEntryReader(ctx, false), sha256.New()
		defer own.close()
		for offset := int64(0); offset < stored.length; offset += chunkBytes {
			if err := own.readChunk(stored, offset, stored.length); err != nil {
				return nil, err
			}
			whole.Write(own.buffer)
			digests = append(digests, sha256.Sum256(own.buffer))
		}
		if round.Hash(whole.Sum(nil)) != reference.Digest {
			return nil, newDigestError(stored.segment, reference)
		}
		return digests, nil
	})
	return err
}

// readChunk fills the buffer from offset of entry on. The caller continues up to the offset end.
func (r *entryReader) readChunk(entry verifiedEntry, offset, end int64) (err error) {
	if end += entry.offset; r.isSequential {
		end = entry.segment.countBytes()
	}
	r.buffer, err = r.stream.appendSpan(r.buffer[:0], entry.segment.segmentName, span{entry.offset + offset, min(chunkBytes, entry.length-offset)}, end)
	return err
}

// readRange passes the bytes of a valid range to write, which must not keep them. Each is verified before it is written.
func (r *entryReader) readRange(reference round.Reference, requested span, write func([]byte) error) error {
	entry, err := r.verifyEntry(reference)
	switch {
	case err != nil:
		return err
	case requested.length == 0:
		return write(nil)
	case entry.digests == nil:
		return write(r.buffer[requested.offset:requested.getEnd()])
	}
	for start := requested.offset - requested.offset%chunkBytes; start < requested.getEnd(); start += chunkBytes {
		if err := r.readChunk(entry, start, requested.getEnd()); err != nil {
			return err
		} else if sha256.Sum256(r.buffer) != entry.digests[start/chunkBytes] {
			return newDigestError(entry.segment, reference)
		}
		if err := write(r.buffer[max(0, requested.offset-start):min(chunkBytes, requested.getEnd()-start)]); err != nil {
			return err
		}
	}
	return nil
}

// checkEntry succeeds if the archive has the bytes of reference.
func (a *Archive) checkEntry(ctx context.Context, reference round.Reference) error {
	entries := a.openEntryReader(ctx, false)
	defer entries.close()
	_, err := entries.verifyEntry(reference)
	return err
}

// readBundle is reader.Reader.ReadCheckedBundle. The certificates must be valid under the newest configuration, as the document's verifier requires.
func (a *Archive) readBundle(ctx context.Context, reference round.Reference) (*certificate.Bundle, error) {
	if err := a.checkEntry(ctx, reference); err != nil {
		return nil, err
	}
	rounds, err := a.walkReference(ctx, reference)
	if err != nil {
		return nil, err
	}
	last := rounds[len(rounds)-1]
	h, err := a.readHistory(ctx, last.segment.segmentName)
	if err != nil {
		return nil, err
	}
	bundle := &certificate.Bundle{Reference: reference, Updates: h.current.EncodeUpdates()}
	for index, found := range rounds {
		isNeeded := index == 0 || slices.ContainsFunc(found.header.Fragments, reference.HasFragment)
		if isNeeded && found.header.Term.IsZero() || index > 0 && !found.header.Continues(rounds[index-1].header) {
			return nil, a.confirmOmission(ctx, rounds, omissionError{fmt.Errorf("the certificate or the parent of round %d is %w", found.header.Number, ErrMissing)})
		} else if !isNeeded {
			if _, err := h.current.VerifyHeader(found.header.Encode()); err != nil {
				return nil, newInvalidError(found.segment.segmentName, err)
			}
			bundle.AddHeader(found.header)
			continue
		}
		certified, err := a.readCertificate(ctx, h.current, found.header.ID)
		if err != nil {
			return nil, err
		}
		bundle.AddCertificate(certified)
	}
	if err := a.addIndex(ctx, bundle, last); err != nil {
		return nil, err
	}
	return bundle, nil
}

// readCertificate tries each segment with the round id, because a later one may add the certificate.
func (a *Archive) readCertificate(ctx context.Context, file *network.File, id round.ID) (certified *certificate.Certificate, _ error) {
	err := a.findRound(ctx, id.Number, func(header *round.Header) bool { return header.ID == id }, func(found location) error {
		if found.certificate.length == 0 {
			return fmt.Errorf("the certificate of round %d is %w", id.Number, ErrMissing)
		}
		encoded, err := a.blocks.readSpan(ctx, found.segment.segmentName, found.certificate)
		if err != nil {
			return err
		}
		if certified, err = certificate.Verify(file, encoded); err == nil && certified.Header.ID != id {
			err = errors.New("it is that of another header")
		}
		if err != nil {
			return newInvalidError(found.segment.segmentName, fmt.Errorf("certificate of round %d: %w", id.Number, err))
		}
		return nil
	})
	return certified, err
}
