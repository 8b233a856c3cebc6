package reader

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// One download of FetchAll covers up to bulkRoundCount rounds, whose headers are read bulkHeaderCount at a time.
	bulkRoundCount, bulkHeaderCount = 128, 32
	// Two references are read as one extent if less than maxSkippedBytes lie between them. They may then share a cell.
	maxSkippedBytes = round.CellPayloadBytes
)

// FetchAll is Fetch for each of references, in order. write receives the bytes of references[index] in one or more
// calls, and must neither modify nor keep them. If the references have the order of a list, each cell is read
// and verified once, and the reads of many rounds overlap.
func (r *Reader) FetchAll(ctx context.Context, references []round.Reference, write func(index int, data []byte) error) error {
	for start := 0; start < len(references); {
		end, headers, err := r.readFirstHeaders(ctx, references, start)
		for start < end {
			splitter := &entrySplitter{references: references, index: start, write: write, digest: sha256.New()}
			if fetchError := r.fetchRun(ctx, splitter, end, headers); fetchError != nil {
				return fetchError
			}
			start = splitter.index
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readFirstHeaders returns the header of the first round of each of references[start:end]. An error concerns references[end].
func (r *Reader) readFirstHeaders(ctx context.Context, references []round.Reference, start int) (end int, headers map[round.ID]*round.Header, err error) {
	headers = map[round.ID]*round.Header{}
	var firstIndexes []int
	for end = start; end < len(references); end++ {
		if _, isKnown := headers[references[end].Round]; !isKnown {
			if len(firstIndexes) == bulkRoundCount {
				break
			}
			headers[references[end].Round], firstIndexes = nil, append(firstIndexes, end)
		}
	}
	found, errs := make([]*round.Header, len(firstIndexes)), make([]error, len(firstIndexes))
	var mutex sync.Mutex
	err = r.RunConcurrently(ctx, len(found), bulkHeaderCount, func(ctx context.Context, index int) error {
		rounds, err := r.openChain(ctx, references[firstIndexes[index]])
		mutex.Lock()
		defer mutex.Unlock()
		if errs[index] = err; err == nil {
			found[index] = rounds.tip
		}
		// An error cancels the other reads only once all earlier headers have arrived.
		if missing := slices.Index(found, nil); missing >= 0 {
			return errs[missing]
		}
		return nil
	})
	for index, header := range found {
		if header == nil {
			return firstIndexes[index], headers, err
		}
		headers[header.ID] = header
	}
	return end, headers, err
}

// fetchRun advances splitter, up to index end, past the references that each lie within one round, or else past one other.
func (r *Reader) fetchRun(ctx context.Context, splitter *entrySplitter, end int, headers map[round.ID]*round.Header) error {
	type roundExtent struct {
		header *round.Header
		round.Extent
	}
	var extents []roundExtent
	var totalBytes int64
	for _, reference := range splitter.references[splitter.index:end] {
		header := headers[reference.Round]
		extent, err := reference.Locate(header, 0)
		if err != nil || extent.Length == 0 || int64(extent.Length) < reference.Length {
			break
		}
		skippedBytes := 0
		if last := len(extents) - 1; last >= 0 && extents[last].header == header &&
			extent.Offset >= extents[last].End() && extent.Offset-extents[last].End() < maxSkippedBytes {
			skippedBytes = extent.Offset - extents[last].End()
			extents[last].Length += skippedBytes + extent.Length
		} else {
			extents = append(extents, roundExtent{header, extent})
		}
		splitter.skippedBytes, totalBytes = append(splitter.skippedBytes, skippedBytes), totalBytes+reference.Length
	}
	if len(extents) == 0 {
		index := splitter.index
		splitter.index++
		return r.Fetch(ctx, splitter.references[index], writerFunc(func(data []byte) error { return splitter.write(index, data) }))
	}
	d := r.startDownload(ctx, totalBytes, splitter.splitBytes)
	defer d.close()
	for _, next := range extents {
		if err := d.addExtent(next.header, next.Extent); err != nil {
			return err
		}
	}
	return d.flushUntil(func() bool { return false })
}

// entrySplitter divides the bytes of a download among references, and checks their digests.
type entrySplitter struct {
	references []round.Reference
	write      func(index int, data []byte) error
	// references[index] is the next to complete. writtenBytes of it have passed through digest.
	index        int
	writtenBytes int64
	digest       hash.Hash
	// skippedBytes has the number of bytes that precede each reference of the download, from index on.
	skippedBytes []int
}

func (s *entrySplitter) splitBytes(data []byte) error {
	for len(data) > 0 {
		skipped := min(s.skippedBytes[0], len(data))
		if s.skippedBytes[0], data = s.skippedBytes[0]-skipped, data[skipped:]; len(data) == 0 {
			break
		}
		reference := s.references[s.index]
		own := data[:min(int64(len(data)), reference.Length-s.writtenBytes)]
		data, s.writtenBytes = data[len(own):], s.writtenBytes+int64(len(own))
		s.digest.Write(own)
		isLast := s.writtenBytes == reference.Length
		if isLast {
			if err := checkDigest(reference, s.digest); err != nil {
				return fmt.Errorf("%w: %w", ErrUnknown, err)
			}
		}
		if err := s.write(s.index, own); err != nil {
			return err
		}
		if isLast {
			s.index, s.writtenBytes, s.skippedBytes = s.index+1, 0, s.skippedBytes[1:]
			s.digest.Reset()
		}
	}
	return nil
}

type writerFunc func([]byte) error

func (f writerFunc) Write(data []byte) (int, error) { return len(data), f(data) }
