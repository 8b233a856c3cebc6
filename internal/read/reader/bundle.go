package reader

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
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

// ReadBundle returns the certificates of all rounds of reference, and the part of the index that lists it.
func (r *Reader) ReadBundle(ctx context.Context, reference round.Reference) (*certificate.Bundle, error) {
	headers, err := r.listRounds(ctx, reference)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	indexed := make(chan indexResult, 1)
	r.scheduler.startTask(func() {
		bundle := &certificate.Bundle{Reference: reference}
		indexed <- indexResult{bundle, r.addIndex(ctx, bundle, headers[len(headers)-1])}
	})
	certificates, err := mapRounds(ctx, r, headers, parallelCertificateCount, r.readSharedCertificate)
	if err != nil {
		return nil, err
	}
	result, err := receiveValue(ctx, r, indexed)
	if err = cmp.Or(err, result.err); err != nil {
		return nil, err
	}
	bundle, next := result.bundle, reference.Round.Number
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
	return bundle, nil
}

type indexResult struct {
	bundle *certificate.Bundle
	err    error
}

// readSharedCertificate is ReadCertificate through the cache, if the reader has one.
func (r *Reader) readSharedCertificate(ctx context.Context, header *round.Header) (*certificate.Certificate, error) {
	if r.cache == nil {
		return r.ReadCertificate(ctx, header)
	}
	key := certificateKey{header.Hash, r.GetNetwork().GetConfigurationVersion()}
	return r.cache.certificates.Get(ctx, key, func(ctx context.Context) (*certificate.Certificate, error) { return r.ReadCertificate(ctx, header) })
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
	headers, err := r.listRounds(ctx, reference)
	if err != nil {
		return nil, err
	}
	return mapRounds(ctx, r, headers, parallelSampleCount, func(ctx context.Context, header *round.Header) (result ReferenceSample, err error) {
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

// listRounds returns the rounds that hold bytes of reference, and its first round in any case.
func (r *Reader) listRounds(ctx context.Context, reference round.Reference) (headers []*round.Header, _ error) {
	err := r.WalkReference(ctx, reference, func(header *round.Header, _ round.Extent) error {
		headers = append(headers, header)
		return nil
	})
	if err == nil && len(headers) == 0 {
		headers = make([]*round.Header, 1)
		headers[0], err = r.ReadHeader(ctx, reference.Round)
	}
	return headers, err
}

// mapRounds returns the result of read for each of headers.
func mapRounds[T any](ctx context.Context, r *Reader, headers []*round.Header, parallelCount int, read func(context.Context, *round.Header) (T, error)) ([]T, error) {
	results := make([]T, len(headers))
	return results, r.RunConcurrently(ctx, len(headers), parallelCount, func(ctx context.Context, index int) (err error) {
		results[index], err = read(ctx, headers[index])
		return err
	})
}
