package reader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// The numbers of a reference's rounds that are read at once.
const (
	parallelCertificateCount = 8
	parallelSampleCount      = 2
)

// MaxDigestCheckBytes is the length up to which SampleReference reads all of the data. The
// samples of one full round are larger.
const MaxDigestCheckBytes = 1 << 20

// ReadCheckedBundle is ReadBundle after ConfirmConfiguration. It also reads the data, because the digest in the index is only the publisher's claim.
func (r *Reader) ReadCheckedBundle(ctx context.Context, reference round.Reference) (*certificate.Bundle, error) {
	if err := r.ConfirmConfiguration(ctx); err != nil {
		return nil, err
	}
	bundle, err := r.ReadBundle(ctx, reference)
	if err != nil {
		return nil, err
	}
	return bundle, r.Fetch(ctx, reference, io.Discard)
}

// ReadBundle returns the certificates of all rounds of reference, and the index that lists it.
func (r *Reader) ReadBundle(ctx context.Context, reference round.Reference) (*certificate.Bundle, error) {
	certificates, err := mapRounds(ctx, r, reference, parallelCertificateCount, r.ReadCertificate)
	if err != nil {
		return nil, err
	}
	bundle, next := &certificate.Bundle{Reference: reference}, reference.Round.Number
	for _, found := range certificates {
		var between []*round.Header
		for header, err := range round.IterateAncestors(found.Header.GetParentID(), next, func(id round.ID) (*round.Header, error) { return r.ReadHeader(ctx, id) }) {
			if err != nil {
				return nil, err
			}
			between = append(between, header)
		}
		for _, header := range slices.Backward(between) {
			bundle.AddHeader(header)
		}
		bundle.AddCertificate(found)
		next = found.Header.Number + 1
	}
	bundle.Updates = r.GetNetwork().EncodeUpdates()
	if err := r.addIndex(ctx, bundle, certificates[len(certificates)-1].Header); err != nil {
		return nil, err
	}
	return bundle, nil
}

// addIndex reads the index of last into bundle. It returns ErrUnknown unless that lists bundle.Reference.
func (r *Reader) addIndex(ctx context.Context, bundle *certificate.Bundle, last *round.Header) error {
	cells, err := r.ReadIndexCells(ctx, last)
	if err != nil {
		return err
	}
	if err := bundle.AddIndex(r.host.Codec, last, cells); err != nil {
		return fmt.Errorf("%w: %w", ErrUnknown, err)
	}
	return nil
}

// ReadIndexCells returns the verified cells of certificate.ListIndexCells, each followed by its proof.
func (r *Reader) ReadIndexCells(ctx context.Context, header *round.Header) (cells [][]byte, _ error) {
	columnsByRow := make([]round.ColumnSet, header.RowCount())
	for _, cell := range certificate.ListIndexCells(header) {
		columnsByRow[cell.Rows.First].Add(cell.Column)
	}
	for row, columns := range columnsByRow {
		if columns.IsEmpty() {
			continue
		}
		read, err := r.readCells(ctx, header, row, columns)
		if err != nil {
			return nil, err
		}
		cells = append(cells, read...)
	}
	return cells, nil
}

// readCells returns cells of one row with their proofs, and rebuilds those that no custodian supplies.
func (r *Reader) readCells(ctx context.Context, header *round.Header, row int, columns round.ColumnSet) (cells [][]byte, _ error) {
	request := &fetch.Request{Header: header, Columns: columns, Rows: round.RowRange{First: row, Count: 1}}
	if err := r.readOrDecode(ctx, request); err != nil {
		return nil, err
	}
	if missing := columns.Subtract(request.Obtained); !missing.IsEmpty() {
		rebuilt, err := r.host.Codec.Rebuild(header, slices.Concat(request.Chunks[:]...), missing)
		if err != nil {
			return nil, err
		}
		for index, column := range missing.List() {
			request.Chunks[column] = rebuilt[index : index+1]
		}
	}
	for column := range columns.All() {
		cells = append(cells, request.Chunks[column][0].Chunk().Data)
	}
	return cells, nil
}

// ReferenceSample is the result for one round of a reference.
type ReferenceSample struct {
	SampleResult
	// IsCertified is set if a valid certificate arrived within Options.Timeout.
	IsCertified bool
}

// SampleReference is SampleHeader and ReadCertificate for every round of reference. If all
// pass, it returns ErrUnknown unless the last round's index lists reference, and small data has its digest.
func (r *Reader) SampleReference(ctx context.Context, reference round.Reference, sampleCount int) ([]ReferenceSample, error) {
	samples, err := r.sampleRounds(ctx, reference, sampleCount)
	if err != nil || slices.ContainsFunc(samples, ReferenceSample.hasFailed) {
		return samples, err
	}
	last := samples[len(samples)-1].Header
	if last.Term.IsZero() {
		return samples, r.Fetch(ctx, reference, io.Discard) // Term 0 has no index, so only the bytes prove the digest.
	}
	err = r.addIndex(ctx, &certificate.Bundle{Reference: reference}, last)
	if err == nil && reference.Length <= MaxDigestCheckBytes {
		err = r.Fetch(ctx, reference, io.Discard)
	}
	return samples, err
}

func (s ReferenceSample) hasFailed() bool {
	return !s.IsAvailable() || !s.IsCertified && !s.Header.Term.IsZero()
}

func (r *Reader) sampleRounds(ctx context.Context, reference round.Reference, sampleCount int) ([]ReferenceSample, error) {
	return mapRounds(ctx, r, reference, parallelSampleCount, func(ctx context.Context, header *round.Header) (result ReferenceSample, err error) {
		err = r.RunConcurrently(ctx, 2, 2, func(ctx context.Context, index int) (err error) {
			if index == 0 {
				result.SampleResult, err = r.SampleHeader(ctx, header, sampleCount)
				return err
			}
			_, err = r.ReadCertificate(ctx, header)
			result.IsCertified = err == nil
			if errors.Is(err, certificate.ErrNotCertified) || errors.Is(err, ErrUnavailable) {
				return nil
			}
			return err
		})
		return result, err
	})
}

// mapRounds returns the result of read for each round that holds bytes of
// reference, and for its first round in any case.
func mapRounds[T any](ctx context.Context, r *Reader, reference round.Reference, parallelCount int, read func(context.Context, *round.Header) (T, error)) ([]T, error) {
	var headers []*round.Header
	err := r.WalkReference(ctx, reference, func(header *round.Header, _ round.Extent) error {
		headers = append(headers, header)
		return nil
	})
	if err == nil && len(headers) == 0 {
		headers = make([]*round.Header, 1)
		headers[0], err = r.ReadHeader(ctx, reference.Round)
	}
	if err != nil {
		return nil, err
	}
	results := make([]T, len(headers))
	return results, r.RunConcurrently(ctx, len(headers), parallelCount, func(ctx context.Context, index int) (err error) {
		results[index], err = read(ctx, headers[index])
		return err
	})
}
