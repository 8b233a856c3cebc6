package reader

import (
	"context"
	"errors"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/certificate"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// The numbers of a reference's rounds that are read at once.
const (
	parallelCertificateCount = 8
	parallelSampleCount      = 2
)

// ReadBundle returns the certificates of all rounds of reference.
func (r *Reader) ReadBundle(ctx context.Context, reference round.Reference) (*certificate.Bundle, error) {
	certificates, err := mapRounds(ctx, r, reference, parallelCertificateCount, r.ReadCertificate)
	if err != nil {
		return nil, err
	}
	bundle, next := &certificate.Bundle{Reference: reference}, reference.Round.Number
	for _, found := range certificates {
		var between []*round.Header
		for child := found.Header; child.Number > next; between = append(between, child) {
			child, err = r.ReadHeader(ctx, child.GetParentID())
			if err != nil {
				return nil, err
			}
		}
		for _, header := range slices.Backward(between) {
			bundle.AddHeader(header)
		}
		bundle.AddCertificate(found)
		next = found.Header.Number + 1
	}
	bundle.Updates = r.GetNetwork().EncodeUpdates()
	return bundle, nil
}

// ReferenceSample is the result for one round of a reference.
type ReferenceSample struct {
	SampleResult
	// IsCertified is set if a valid certificate arrived within Options.Timeout.
	IsCertified bool
}

// SampleReference is SampleHeader and ReadCertificate for every round of reference.
func (r *Reader) SampleReference(ctx context.Context, reference round.Reference, sampleCount int) ([]ReferenceSample, error) {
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
