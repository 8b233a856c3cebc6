package listing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

var errMalformedIndex = fmt.Errorf("%w: the publisher signed a malformed index", reader.ErrUnavailable)

// absentIndexError wraps the reader.ErrAbsent of the read of an index.
type absentIndexError struct{ error }

func (e absentIndexError) Unwrap() error { return e.error }

// roundIndex has the references in one round's index, by namespace. It is immutable.
type roundIndex map[string][]round.Reference

func (i roundIndex) countBytes() (byteCount int) {
	for namespace, references := range i {
		byteCount += len(namespace) + (1+cap(references))*int(unsafe.Sizeof(round.Reference{}))
	}
	return byteCount
}

func readIndex(ctx context.Context, source Source, header *round.Header) (roundIndex, error) {
	var encoded []byte
	err := source.ConfirmAbsence(ctx, func() (err error) {
		encoded, err = source.ReadPayload(ctx, header, header.GetIndexExtent())
		return err
	})
	if errors.Is(err, reader.ErrAbsent) {
		return nil, absentIndexError{err}
	} else if err != nil {
		return nil, err
	}
	entries, err := header.DecodeIndex(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformedIndex, err)
	}
	index := roundIndex{}
	for _, entry := range entries {
		index[entry.Namespace] = append(index[entry.Namespace], entry.Reference)
	}
	return index, nil
}

// readReferences returns the namespace's submissions that end in the counted round of header, and count.
func (l *Lister) readReferences(ctx context.Context, header *round.Header) (references []round.Reference, err error) {
	if header.IndexBytes == 0 || l.Namespace == "" {
		return nil, nil
	}
	var index roundIndex
	if load := func(ctx context.Context) (roundIndex, error) { return readIndex(ctx, l.Source, header) }; l.indexes == nil {
		index, err = load(ctx)
	} else {
		index, err = l.indexes.Get(ctx, header.ID, load)
	}
	if err != nil {
		return nil, err
	}
	references = index[l.Namespace]
	for position, reference := range slices.Backward(references) {
		if isCounted, err := l.countsSubmission(ctx, reference, header.ID); err != nil {
			return nil, err
		} else if !isCounted {
			references = slices.Concat(references[:position], references[position+1:])
		}
	}
	return references, nil
}
